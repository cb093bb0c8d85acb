package main

import (
	"encoding/json"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/windsnap/windsnap/internal/export"
)

func init() {
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "verify EXPORT",
		Short: "Check an export's checksums, contiguity and causes, with no cluster",
		Long: "Check an export's checksums, contiguity and causes, with no cluster. EXPORT is a zip from \"windsnap export\",\n" +
			"or the folder that it unpacks to. The status is 1 if a check fails. A partial snapshot passes if it declares all its gaps.",
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			e, err := export.Open(args[0])
			if err != nil {
				return fmt.Errorf("%s: %w", args[0], err)
			}
			defer e.Close()
			report, err := e.Verify(cmd.Context())
			switch {
			case err != nil:
			case asJSON:
				err = json.NewEncoder(cmd.OutOrStdout()).Encode(report)
			default:
				_, err = fmt.Fprint(cmd.OutOrStdout(), report)
			}
			if err == nil && len(report.Problems) > 0 {
				return errReported
			}
			return err
		},
	}
	cmd.Flags().BoolVar(&asJSON, "json", false, "print the findings as one line of JSON")
	root.AddCommand(cmd)
}
