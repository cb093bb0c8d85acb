package cli

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/ingest/opcua"
)

func catalogBrowse() *cobra.Command {
	var client opcua.Client
	var certificate, under string
	cmd := &cobra.Command{
		Use: "browse opc.tcp://HOST:PORT", Short: "Draft a sensor sheet from a turbine's OPC UA server", Args: withUsage(cobra.ExactArgs(1)),
		Example: "  windsnap catalog browse opc.tcp://10.3.0.17:4840 --certificate FINGERPRINT > sensors.csv",
	}
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		address, err := catalog.ParseAddress(args[0])
		if err != nil {
			return err
		} else if address.Protocol != catalog.OPCUA {
			return errors.New("a Modbus device does not list its registers: take them from its manual")
		}
		variables, err := client.Browse(cmd.Context(), address, catalog.ParseCertificates(certificate), under)
		if untrusted, ok := errors.AsType[*opcua.UntrustedError](err); ok {
			return fmt.Errorf("the server's certificate is not trusted yet: if the turbine itself shows this SHA-256 fingerprint, add\n  --certificate %s", untrusted.Fingerprint)
		} else if err != nil {
			return err
		} else if len(variables) == 0 {
			return errors.New("the server shows this user no variable there that holds a number")
		}
		sheet, leftOut := catalog.Draft(variables)
		if _, err := cmd.OutOrStdout().Write(sheet); err != nil {
			return err
		}
		for _, reason := range leftOut {
			cmd.PrintErrf("Left out %s.\n", reason)
		}
		cmd.PrintErrf("Found %s. Give them the names that operators use, and delete the rows that you don't need.\n", api.Count(len(variables), "variable"))
		return nil
	}
	cmd.Flags().StringVar(&certificate, "certificate", "", "the SHA-256 `fingerprint` of the server's certificate, or \"unsecured\"")
	cmd.Flags().StringVar(&client.Folder, "credentials", "opcua", "the `folder` with this client's certificate and login.toml, which is made if need be")
	cmd.Flags().StringVar(&under, "under", "i=85", "list only what lies under this `node`")
	return cmd
}
