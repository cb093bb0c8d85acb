package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/controller"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

func simServe() *cobra.Command {
	f := simFlags{farm: 1}
	var listen, sheets string
	cmd := &cobra.Command{Use: "serve (opcua | modbus) --sheets DIR", Short: "Serve simulated turbines, for a farm's edges to read", Args: cobra.ExactArgs(1)}
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		model, err := f.model(sample.Now())
		if err != nil {
			return err
		}
		turbines := controller.Controller{Wiring: sim.Wiring(args[0]), Folder: filepath.Join(sheets, "server")}
		if err := turbines.Declare(model.Catalog(), model.Catalog().Farm(f.farm).Turbines, listen); err != nil {
			return err
		}
		if err := turbines.Serve(cmd.Context(), listen, model, f.farm); err != nil {
			return err
		}
		cat, sensors, layout := model.Catalog(), filepath.Join(sheets, "sensors.csv"), filepath.Join(sheets, "layout.csv")
		if err := errors.Join(os.MkdirAll(sheets, 0o755), os.WriteFile(sensors, cat.SensorSheet(), 0o644), os.WriteFile(layout, cat.LayoutSheet(), 0o644)); err != nil {
			return err
		}
		fmt.Fprintf(cmd.OutOrStdout(), "Serving on %s. To have farm 1 read it, run:\n  windsnap catalog import --sensors %s --layout %s\n", listen, sensors, layout)
		<-cmd.Context().Done()
		return nil
	}
	flags := cmd.Flags()
	flags.StringVar(&listen, "listen", "127.0.0.1:4840", "the `address` at which the edges reach it")
	flags.StringVar(&sheets, "sheets", "", "the `folder` in which to write sensors.csv and layout.csv")
	flags.StringVar(&f.sensors, "sensors", "", "other sensors than the reference turbine's: dense or few")
	flags.Uint64Var(&f.seed, "seed", 1, "picks the signals, and which turbines are fast and slow")
	flags.IntVar(&f.turbines, "turbines", 3, "how many turbines the farm has")
	flags.StringVar(&f.script, "script", "", "file of anomalies, as JSON lines")
	cobra.CheckErr(cmd.MarkFlagRequired("sheets"))
	return cmd
}
