package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/cli/install"
	"github.com/windsnap/windsnap/internal/net/trust"
)

func init() {
	cmd := &cobra.Command{
		Use: "drop-ledger", Args: cobra.NoArgs,
		Short: "Delete a stopped edge's copy of its farm's ledger, and keep its unsent alerts",
	}
	path := cmd.Flags().String("settings", install.SettingsFile(install.Dir(), trust.Edge), "the machine's settings `file`")
	loseData := cmd.Flags().Bool("lose-data", false, "also if its alerts can't be read")
	sameDisk := cmd.Flags().Bool("same-disk", false, "no edge of the farm has had its disk replaced, or put back from an image, so switches keep their values")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		kept, err := install.DropLedger(*path, *loseData, *sameDisk)
		if err == nil {
			fmt.Fprintf(cmd.OutOrStdout(), "This edge has no ledger now. It has kept %s from it for headquarters.\n", api.Count(kept, "unsent alert"))
		}
		return err
	}
	root.AddCommand(cmd)
}
