package main

import (
	"cmp"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/windsnap/windsnap/internal/export"
	"github.com/windsnap/windsnap/internal/net/trust"
)

func init() {
	var asJSON bool
	var certificate string
	cmd := &cobra.Command{
		Use:   "verify EXPORT",
		Short: "Check an export's signature, checksums, contiguity and causes, with no cluster",
		Long: "Check an export's signature, checksums, contiguity and causes, with no cluster. EXPORT is a zip from \"windsnap export\",\n" +
			"or the folder that it unpacks to. The status is 1 if a check fails. A partial snapshot passes if it declares all its gaps.",
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			var authority *x509.Certificate
			if cmd.Flags().Changed("certificate") {
				var err error
				if authority, err = readAuthority(certificate); err != nil {
					return fmt.Errorf("--certificate %s: %w", certificate, err)
				}
			}
			report, err := export.Check(cmd.Context(), args[0], authority)
			switch {
			case err != nil:
				return fmt.Errorf("%s: %w", args[0], err)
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
	cmd.Flags().StringVar(&certificate, "certificate", "", "the `file` of the fleet's public certificate: then only what its headquarters has signed passes")
	root.AddCommand(cmd)
}

func readAuthority(path string) (*x509.Certificate, error) {
	file, err := os.ReadFile(path)
	if err != nil {
		return nil, cmp.Or(errors.Unwrap(err), err)
	}
	cert, err := trust.ParseCertificate(file)
	if err == nil && !cert.IsCA {
		err = errors.New(`it is not a fleet's certificate, which the owner gets from "windsnap export certificate"`)
	}
	return cert, err
}
