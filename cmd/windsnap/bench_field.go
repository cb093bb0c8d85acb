package main

import (
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/windsnap/windsnap/internal/testbed/fieldbench"
)

func init() {
	var o fieldbench.Options
	var keep string
	cmd := &cobra.Command{
		Use:   "field FORMAT",
		Short: "Send a farm's samples by a field protocol, and give the edges' cost as JSON",
		Long: "Send a farm's samples to real edges by line protocol or MQTT, and give the edges' cost as one line of JSON.\n" +
			fmt.Sprintf("The formats are %v. With one of %v, the edges read the turbines themselves. docs/testbed.md has the details.", slices.Sorted(maps.Keys(fieldbench.Formats)), fieldbench.Direct),
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			program, err := os.Executable()
			if err != nil {
				return err
			}
			o.Format = args[0]
			return inFolder(cmd, keep, func(dir string) error {
				figures, err := fieldbench.Run(cmd.Context(), o, dir, program)
				if err != nil {
					return err
				}
				return json.NewEncoder(cmd.OutOrStdout()).Encode(figures)
			})
		},
	}
	flags := cmd.Flags()
	flags.Uint64Var(&o.Seed, "seed", 1, "picks the signals")
	flags.IntVar(&o.Edges, "edges", 10, "the farm's edge machines")
	flags.IntVar(&o.Turbines, "turbines", 90, "the farm's turbines")
	flags.DurationVar(&o.Batch, "batch", 100*time.Millisecond, "the span of each message")
	flags.DurationVar(&o.WarmUp, "warm-up", 45*time.Second, "how long to send before measuring")
	flags.DurationVar(&o.Length, "length", 30*time.Second, "how long to measure")
	flags.StringVar(&keep, "dir", "", "keep the cluster in this `folder`")
	bench.AddCommand(cmd)
}
