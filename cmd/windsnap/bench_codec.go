package main

import (
	"github.com/spf13/cobra"

	"github.com/windsnap/windsnap/internal/testbed/codecbench"
)

func init() {
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "codec FILE...",
		Short: "Round-trip wide CSV recordings through the codec, and give the bits per sample",
		Long: "Round-trip wide CSV recordings through the production codec in 60 s windows, and give the bits per sample.\n" +
			"The status is 1 if a sample does not come back bit for bit. docs/testbed.md has the details.",
		Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			return codecbench.Run(cmd.Context(), args, cmd.OutOrStdout(), asJSON)
		},
	}
	cmd.Flags().BoolVar(&asJSON, "json", false, "print the figures as one line of JSON")
	bench.AddCommand(cmd)
}
