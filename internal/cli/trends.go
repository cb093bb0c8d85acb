package cli

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/client"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/trend/scada"
)

func trendsCommand() *cobra.Command {
	return group("trends", "Get or import sensors' ten-minute values", trendsExport(), trendsImport(), trendsKeep())
}

func trendsExport() *cobra.Command {
	var search client.TrendSearch
	var since, until, format string
	cmd := Command("export SENSOR...", "Write some sensors' trends to standard output", cobra.MinimumNArgs(1), func(s *Session) (err error) {
		search.Sensors = s.Args
		if search.Since, err = parseTime("since", since, time.Now(), -1); err != nil {
			return err
		}
		if search.Until, err = parseUntil(until); err != nil {
			return err
		}
		body, err := s.ExportTrends(s.Ctx, search, format)
		if err != nil {
			return err
		}
		defer body.Close()
		_, err = io.Copy(s.cmd.OutOrStdout(), body)
		return err
	})
	cmd.Example = `  windsnap trends export "gearbox temps" --farm 1 --since 90d --step 1h > gearbox.csv`
	cmd.Flags().IntVar(&search.Farm, "farm", 0, "only this farm")
	cmd.Flags().StringSliceVar(&search.Turbines, "turbine", nil, "only these turbines, by `number` or name")
	cmd.Flags().StringVar(&since, "since", "", "a `time`, or how long ago; 30 days before --until by default")
	cmd.Flags().StringVar(&until, "until", "", "a `time`, the last day, or how long ago; now by default")
	cmd.Flags().StringVar(&search.Step, "step", "10m", "the `length` of a row, such as 1h or 1d")
	cmd.Flags().StringVar(&format, "format", "csv", "csv, excel, json or parquet")
	return cmd
}

func trendsImport() *cobra.Command {
	var job scada.Import
	var columns []string
	var stamps string
	var dryRun bool
	cmd := Command("import FILE...", "Add the ten-minute values that a SCADA system has exported as CSV", cobra.MinimumNArgs(1), func(s *Session) (err error) {
		if job.StampedAtEnd = stamps == "end"; stamps != "start" && stamps != "end" {
			return fmt.Errorf("--stamps is start or end, not %q", stamps)
		}
		job.Columns = map[string]string{}
		for _, pair := range columns {
			name, sensor, ok := strings.Cut(pair, "=")
			if job.Columns[name] = sensor; !ok {
				return fmt.Errorf(`--column takes the file's name, = and a sensor of the catalogue, such as "GBoxOil=gearbox oil temp"; not %q`, pair)
			}
		}
		for _, path := range s.Args {
			job.Files = append(job.Files, scada.Source{Name: path, Open: func() (io.ReadCloser, error) { return os.Open(path) }})
		}
		if err := s.checkTrendFiles(&job); err != nil || dryRun {
			return err
		}
		done, err := job.Store(s.Ctx, s.ImportTrends)
		return s.show(done, err, func() {
			s.say("%s %s.", map[bool]string{false: "Imported", true: "Removed"}[job.Remove], api.Count(done.Stored, "value"))
			if done.Measured > 0 && job.Remove {
				s.say("Left %s that these files had not added.", api.Count(done.Measured, "value"))
			} else if done.Measured > 0 {
				s.say("Left %s as windsnap has measured them.", api.Count(done.Measured, "value"))
			}
		})
	})
	cmd.Example = "  windsnap trends import scada-2025.csv --farm 1 --zone Europe/Berlin --dry-run"
	flags := cmd.Flags()
	flags.IntVar(&job.Farm, "farm", 0, "the farm that the files are of")
	flags.StringVar(&job.Turbine, "turbine", "", "the turbine's `number` or name, if no column has it")
	flags.StringVar(&stamps, "stamps", "start", "whether a row's time is the start or the end of its ten minutes")
	flags.StringArrayVar(&columns, "column", nil, "`NAME=SENSOR` for a name that the catalogue lacks; NAME= leaves it out")
	flags.StringVar(&job.Zone, "zone", "", "the time `zone` of dates that name none, such as Europe/Berlin; UTC by default")
	flags.StringVar(&job.Dates, "dates", "", "day-first or month-first, if the file leaves that in doubt")
	flags.StringVar(&job.Decimal, "decimal", "", "point or comma, if the file leaves that in doubt")
	flags.BoolVar(&dryRun, "dry-run", false, "check the files, and change nothing")
	flags.BoolVar(&job.Remove, "remove", false, "take away what importing the files with these options has added")
	return cmd
}

// checkTrendFiles says what each file has, and what will be left out of it.
func (s *Session) checkTrendFiles(job *scada.Import) (err error) {
	if job.Catalog, err = s.Catalog(s.Ctx); err != nil {
		return err
	}
	retention, err := s.Retention(s.Ctx)
	if err != nil {
		return err
	} else if retention.TrendDays != nil {
		job.KeptDays = *retention.TrendDays
	}
	files, err := job.Check(s.Ctx)
	for _, f := range files {
		for _, said := range append(f.Notes, f.Odd...) {
			s.note("%s: %s", f.Name, said)
		}
		if f.Values > 0 {
			s.note("%s has %s of %s on %s, from %s to %s.", f.Name, api.Count(f.Values, "value"), api.Count(len(f.Sensors), "sensor"),
				api.Count(f.Turbines, "turbine"), when(f.Since), when(f.Until))
		}
		if f.Values > 0 && len(f.LeftOut) > 0 {
			s.note("It has %s left out, for naming no sensor: %s.", api.Count(len(f.LeftOut), "column"), catalog.SomeOf(f.LeftOut))
		}
	}
	return err
}

func trendsKeep() *cobra.Command {
	var yes bool
	cmd := Command("keep [DAYS | forever]", "Show or set how long headquarters keeps trends", cobra.MaximumNArgs(1), func(s *Session) error {
		r, err := s.Retention(s.Ctx)
		if err == nil && r.TrendDays == nil {
			return errors.New("headquarters runs a release that has no trends")
		}
		if err == nil && len(s.Args) == 1 {
			r, err = s.setTrendDays(r, s.Args[0], yes)
		}
		return s.show(r, err, func() {
			if *r.TrendDays == 0 {
				s.say("Trends are kept for ever.")
			} else {
				s.say("Trends are deleted after %s.", api.Count(*r.TrendDays, "day"))
			}
		})
	})
	cmd.Flags().BoolVarP(&yes, "yes", "y", false, "don't ask before shortening it")
	return cmd
}

func (s *Session) setTrendDays(r api.Retention, text string, yes bool) (api.Retention, error) {
	days, _ := strconv.Atoi(text)
	if days <= 0 && text != "forever" {
		return r, fmt.Errorf("give a whole number of days, such as 730, or forever; not %q", text)
	}
	shorter := days != 0 && (*r.TrendDays == 0 || days < *r.TrendDays)
	if shorter && !yes && !s.confirm(fmt.Sprintf("Delete all trends older than %s?", api.Count(days, "day"))) {
		return r, errors.New("nothing has changed: that would delete older trends for good, and --yes goes ahead")
	}
	r.TrendDays = &days
	return s.SetRetention(s.Ctx, r)
}
