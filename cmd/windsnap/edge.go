package main

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"

	"github.com/windsnap/windsnap/internal/base/settings"
	"github.com/windsnap/windsnap/internal/base/version"
	"github.com/windsnap/windsnap/internal/cli/install"
	"github.com/windsnap/windsnap/internal/edge"
	"github.com/windsnap/windsnap/internal/edge/program"
	"github.com/windsnap/windsnap/internal/net/trust"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// edgeGCPercent keeps an edge's memory near the size of what it holds. That is mostly
// samples, which the collector doesn't scan, so frequent collections cost little.
const edgeGCPercent = 30

// edgeProfileRate is the bytes for each sample of the heap's profile. Go's usual rate takes up to 1% of an edge's time.
const edgeProfileRate = 2 << 20

func init() {
	var path string
	cmd := &cobra.Command{
		Use:   "edge",
		Short: "Run one edge machine of a farm",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			work := func(ctx context.Context, programs *program.Store) error {
				set, err := settings.Load[settings.Edge](path)
				if err != nil {
					return err
				}
				runtime.MemProfileRate = edgeProfileRate
				if os.Getenv("GOGC") == "" {
					debug.SetGCPercent(edgeGCPercent)
				}
				return edge.Run(ctx, set, programs)
			}
			data := settings.DataOf(path)
			if data == "" { // Loading says why.
				return work(cmd.Context(), nil)
			}
			self := program.Installed{Release: version.String(), Formats: records.Release}
			return program.Launcher{Data: data, Self: self, Args: os.Args[1:], Stderr: os.Stderr, Work: work}.Run(cmd.Context())
		},
	}
	cmd.Flags().StringVar(&path, "settings", install.SettingsFile(install.Dir(), trust.Edge), "the machine's settings `file`")
	root.AddCommand(withLogs(cmd))
}
