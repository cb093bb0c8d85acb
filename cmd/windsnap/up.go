package main

import (
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/windsnap/windsnap/internal/testbed/launch"
)

func init() {
	var dir, host string
	var prepare, console bool
	cmd := &cobra.Command{
		Use:   "up [FLEET.toml]",
		Short: "Start a whole cluster, with simulated turbines",
		Long:  "Start a whole cluster, with simulated turbines, until Ctrl-C. docs/testbed.md describes the fleet file.",
		Example: "  windsnap up\n  windsnap up fleet.toml --dir trial --console\n" +
			"  windsnap up hosts.toml --dir big --prepare   # then on each host, with a copy of big:\n  windsnap up --dir big --host NAME",
		Args: cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			var input io.Reader
			if console {
				input = cmd.InOrStdin()
			}
			if dir == "" && (prepare || host != "") {
				return errors.New("name the cluster's folder with --dir")
			}
			if layout, err := launch.Open(dir); dir != "" && len(args) == 0 && !prepare && (host != "" || !errors.Is(err, os.ErrNotExist)) {
				if err != nil {
					return err
				}
				return launch.Up(cmd.Context(), layout, host, input, cmd.OutOrStdout())
			}
			fleet := launch.Default()
			if len(args) == 1 {
				if fleet, err = launch.LoadFleet(args[0]); err != nil {
					return err
				}
			}
			return inFolder(cmd, dir, func(dir string) error {
				layout, err := launch.Prepare(dir, fleet)
				if err != nil {
					return err
				}
				if prepare {
					layout.Release()
					fmt.Fprintf(cmd.OutOrStdout(), "Prepared %d nodes in %s\n", len(layout.Nodes), layout.Dir)
					return nil
				}
				return launch.Up(cmd.Context(), layout, host, input, cmd.OutOrStdout())
			})
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&dir, "dir", "", "keep the cluster in this `folder`; without a fleet file, start the one that is there")
	flags.BoolVar(&prepare, "prepare", false, "write every node's folder, and start nothing")
	flags.StringVar(&host, "host", "", "start only the nodes that are placed on this `host`")
	flags.BoolVar(&console, "console", false, "take faults and anomalies from standard input")
	root.AddCommand(cmd)
}

// inFolder runs a cluster in dir, or else in a temporary folder that is kept only after a failure.
func inFolder(cmd *cobra.Command, dir string, run func(dir string) error) error {
	if dir != "" {
		return run(dir)
	}
	dir, err := os.MkdirTemp("", "windsnap-")
	if err != nil {
		return err
	}
	if err = run(dir); err != nil && cmd.Context().Err() == nil {
		// An empty folder goes. A verb that has reported has named it, and its last line stays last.
		if os.Remove(dir) != nil && !errors.Is(err, errReported) {
			fmt.Fprintln(cmd.ErrOrStderr(), "The logs are kept in", dir)
		}
		return err
	}
	return errors.Join(err, os.RemoveAll(dir))
}
