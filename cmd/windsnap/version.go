package main

import (
	"fmt"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/windsnap/windsnap/internal/base/version"
)

func init() {
	line := fmt.Sprintf("%s %s/%s %s", version.String(), runtime.GOOS, runtime.GOARCH, runtime.Version())
	root.Version = line
	root.AddCommand(&cobra.Command{
		Use:   "version",
		Short: "Print which release this is",
		Args:  cobra.NoArgs,
		Run:   func(cmd *cobra.Command, _ []string) { fmt.Fprintln(cmd.OutOrStdout(), "windsnap", line) },
	})
}
