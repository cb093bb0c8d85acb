package main

import (
	"os"

	"github.com/spf13/cobra"

	"github.com/windsnap/windsnap/internal/testbed/demo"
)

func init() {
	var o demo.Options
	cmd := &cobra.Command{
		Use:   "demo",
		Short: "Overheat a gearbox on a small cluster, and watch its snapshot being saved",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if o.Program, err = os.Executable(); err != nil {
				return err
			}
			return inFolder(cmd, o.Dir, func(dir string) error {
				o.Dir, o.Out = dir, cmd.OutOrStdout()
				return demo.Run(cmd.Context(), o)
			})
		},
	}
	flags := cmd.Flags()
	flags.BoolVar(&o.Exit, "exit", false, "stop once the snapshot is checked; status 0 only if it is complete and right")
	flags.StringVar(&o.Dir, "dir", "", "keep the cluster's data and logs in this `folder`")
	flags.Uint64Var(&o.Seed, "seed", 1, "picks the turbines' signals")
	root.AddCommand(cmd)
}
