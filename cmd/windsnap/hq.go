package main

import (
	"os"
	"runtime/debug"

	"github.com/spf13/cobra"

	"github.com/windsnap/windsnap/internal/base/settings"
	"github.com/windsnap/windsnap/internal/cli/install"
	"github.com/windsnap/windsnap/internal/hq"
	"github.com/windsnap/windsnap/internal/net/trust"
)

func init() {
	var file string
	cmd := &cobra.Command{
		Use:     "hq",
		Short:   "Run one headquarters machine",
		Example: "  windsnap hq --settings /etc/windsnap/hq.toml",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			s, err := settings.Load[settings.HQ](file)
			if err != nil {
				return err
			}
			if os.Getenv("GOGC") == "" {
				debug.SetGCPercent(hq.GCPercent)
			}
			return hq.Run(cmd.Context(), s)
		},
	}
	cmd.Flags().StringVar(&file, "settings", install.SettingsFile(install.Dir(), trust.HQ), "the machine's settings file")
	root.AddCommand(withLogs(cmd))
}
