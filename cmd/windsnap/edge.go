package main

import (
	"os"
	"runtime/debug"

	"github.com/spf13/cobra"

	"github.com/windsnap/windsnap/internal/base/settings"
	"github.com/windsnap/windsnap/internal/cli/install"
	"github.com/windsnap/windsnap/internal/edge"
	"github.com/windsnap/windsnap/internal/net/trust"
)

// edgeGCPercent keeps an edge's memory near the size of what it holds. That is mostly
// samples, which the collector doesn't scan, so frequent collections cost little.
const edgeGCPercent = 30

func init() {
	var path string
	cmd := &cobra.Command{
		Use:   "edge",
		Short: "Run one edge machine of a farm",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			set, err := settings.Load[settings.Edge](path)
			if err != nil {
				return err
			}
			if os.Getenv("GOGC") == "" {
				debug.SetGCPercent(edgeGCPercent)
			}
			return edge.Run(cmd.Context(), set)
		},
	}
	cmd.Flags().StringVar(&path, "settings", install.SettingsFile(install.Dir(), trust.Edge), "the machine's settings `file`")
	root.AddCommand(withLogs(cmd))
}
