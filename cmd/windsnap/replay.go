package main

import (
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/export"
	"github.com/windsnap/windsnap/internal/rule/replay"
	"github.com/windsnap/windsnap/internal/trend/scada"
)

func init() {
	var onTrends bool
	var trends scada.Options
	job := replay.Job{Out: os.Stdout, Notes: os.Stderr}
	var sensors string
	cmd := &cobra.Command{
		Use:   "replay RULEFILE RECORDING",
		Short: "Run rules over a recorded CSV file or an export, and list the alerts",
		Long: "Run the rules in RULEFILE over RECORDING with the engine's own stages, and list the alerts.\n" +
			"A recording is a CSV file, gzipped or not, with a column of times and a column for each sensor.\n" +
			"Its headers are the sensors' names. Either file may be -, for standard input.\n" +
			"RECORDING may also be a snapshot from \"windsnap export\", in any format, zipped or not.",
		Example: "  echo 'read GenPwr | alert if below 1000' | windsnap replay - grid_loss.csv",
		Args:    cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			if args[0] == "-" && args[1] == "-" {
				return errors.New("only one of the two files can be standard input")
			}
			if onTrends {
				job.Trends = &trends
			}
			if job.Fleet, err = catalog.Load(sensors, ""); err != nil {
				return err
			}
			for i, file := range []*replay.File{&job.Rules, &job.Samples} {
				if *file = (replay.File{Reader: os.Stdin, Name: "standard input"}); args[i] == "-" {
					continue
				}
				if file == &job.Samples {
					e, err := export.Open(args[i])
					if err == nil {
						defer e.Close()
						if job.Fleet, err = e.Fleet(); err == nil {
							job.Source, err = e.Source(job.Fleet, job.Notes)
						}
					}
					if err != nil && !errors.Is(err, export.ErrNotExport) {
						return fmt.Errorf("%s: %w", args[i], err)
					}
				}
				f, err := os.Open(args[i])
				if err != nil {
					return err
				}
				defer f.Close()
				info, err := f.Stat()
				if err != nil {
					return err
				}
				*file = replay.File{Reader: f, Name: args[i], Size: info.Size()}
			}
			if err = job.Run(cmd.Context()); errors.Is(err, replay.ErrRefused) {
				return errReported
			}
			return err
		},
	}
	cmd.Flags().BoolVar(&job.JSON, "json", false, "print a line of JSON for each event, and a last one with the totals")
	cmd.Flags().StringVar(&sensors, "catalog", "", "a sensor sheet (CSV) or catalogue (JSON) whose names and tags the headers may use; by default the reference turbine")
	cmd.Flags().StringVar(&job.Table.Decimal, "decimal", "", "the decimal mark, point or comma, if the file leaves it in doubt")
	cmd.Flags().StringVar(&job.Table.Dates, "dates", "", "day-first or month-first, if the file leaves it in doubt")
	cmd.Flags().StringVar(&job.Table.Zone, "zone", "", "the time zone of dates that name none, such as Europe/Berlin; by default UTC")
	cmd.Flags().BoolVar(&onTrends, "trends", false, `the file has ten-minute values, of any turbines, as "trends import" takes them`)
	cmd.Flags().IntVar(&trends.Farm, "farm", 0, "with --trends, the catalogue's farm that the file is of; by default its first")
	cmd.Flags().StringVar(&trends.Turbine, "turbine", "", "with --trends, the turbine, if no column has it")
	root.AddCommand(cmd)
}
