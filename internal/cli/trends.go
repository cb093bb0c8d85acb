package cli

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/client"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/trend"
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

// trendImport is one run of "trends import".
type trendImport struct {
	*Session
	options        scada.Options
	cat            *catalog.Catalog
	dryRun, remove bool
	unmatched      map[string]string // Those of --column that no file has had yet.
	waiting        []api.TrendRow
	done           api.TrendsImported
}

func trendsImport() *cobra.Command {
	var job trendImport
	var columns []string
	var stamps string
	cmd := Command("import FILE...", "Add the ten-minute values that a SCADA system has exported as CSV", cobra.MinimumNArgs(1), func(s *Session) error {
		if job.Session, job.options.StampedAtEnd = s, stamps == "end"; stamps != "start" && stamps != "end" {
			return fmt.Errorf("--stamps is start or end, not %q", stamps)
		}
		cat, err := s.Catalog(s.Ctx)
		if err != nil {
			return err
		}
		job.cat, job.options.Columns = cat, map[string]string{}
		for _, pair := range columns {
			name, sensor, ok := strings.Cut(pair, "=")
			if job.options.Columns[name] = sensor; !ok || sensor != "" && len(cat.Names().Find(sensor)) == 0 {
				return fmt.Errorf(`--column takes the file's name, = and a sensor of the catalogue, such as "GBoxOil=gearbox oil temp"; not %q`, pair)
			}
		}
		return job.run()
	})
	cmd.Example = "  windsnap trends import scada-2025.csv --farm 1 --zone Europe/Berlin --dry-run"
	flags := cmd.Flags()
	flags.IntVar(&job.options.Farm, "farm", 0, "the farm that the files are of")
	flags.StringVar(&job.options.Turbine, "turbine", "", "the turbine's `number` or name, if no column has it")
	flags.StringVar(&stamps, "stamps", "start", "whether a row's time is the start or the end of its ten minutes")
	flags.StringArrayVar(&columns, "column", nil, "`NAME=SENSOR` for a name that the catalogue lacks; NAME= leaves it out")
	flags.StringVar(&job.options.Zone, "zone", "", "the time `zone` of dates that name none, such as Europe/Berlin; UTC by default")
	flags.StringVar(&job.options.Dates, "dates", "", "day-first or month-first, if the file leaves that in doubt")
	flags.StringVar(&job.options.Decimal, "decimal", "", "point or comma, if the file leaves that in doubt")
	flags.BoolVar(&job.dryRun, "dry-run", false, "check the files, and change nothing")
	flags.BoolVar(&job.remove, "remove", false, "take away what importing the files with these options has added")
	return cmd
}

// run reads all the files through before it sends anything, so that a fault in one changes nothing.
func (job *trendImport) run() error {
	retention, err := job.Retention(job.Ctx)
	job.options.Seen, job.options.Unchecked, job.unmatched = scada.Seen{}, job.remove, maps.Clone(job.options.Columns)
	for i := 0; i < len(job.Args) && err == nil; i++ {
		err = job.check(job.Args[i], retention.TrendDays)
	}
	if err == nil && len(job.unmatched) > 0 {
		err = fmt.Errorf("--column names what no file has: %s", catalog.SomeOf(slices.Sorted(maps.Keys(job.unmatched))))
	}
	if err != nil || job.dryRun {
		return err
	}
	clear(job.options.Seen)
	for _, path := range job.Args {
		if _, err := job.read(path, job.add); err != nil {
			return err
		}
	}
	err = job.send()
	return job.show(job.done, err, func() {
		job.say("%s %s.", map[bool]string{false: "Imported", true: "Removed"}[job.remove], api.Count(job.done.Stored, "value"))
		if job.done.Measured > 0 {
			job.say("Left %s as windsnap has measured them.", api.Count(job.done.Measured, "value"))
		}
	})
}

func (job *trendImport) read(path string, visit func(api.TrendRow, trend.Value) error) (*scada.File, error) {
	in, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer in.Close()
	file, err := scada.Open(in, job.cat, job.options)
	if err == nil {
		err = file.Each(visit)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return file, nil
}

func (job *trendImport) check(path string, keptDays *int) error {
	values, sensors, turbines := 0, map[string]bool{}, map[[2]int]bool{}
	var first, last api.Time
	file, err := job.read(path, func(r api.TrendRow, _ trend.Value) error {
		if values++; values == 1 {
			first = r.Time
		}
		first, last, sensors[r.Sensor], turbines[[2]int{r.Farm, r.Turbine}] = min(first, r.Time), max(last, r.Time), true, true
		return job.Ctx.Err()
	})
	if err != nil {
		return err
	}
	maps.DeleteFunc(job.unmatched, func(name, _ string) bool { return file.Renamed[name] })
	job.notePassedOver(path, file)
	switch {
	case values == 0 && file.Repeated > 0:
		return nil
	case values == 0:
		return fmt.Errorf("%s has no values", path)
	case time.Since(last.UTC()) < time.Duration(trend.Step):
		return fmt.Errorf("%s has ten minutes from %s, which are not over: check --zone and --stamps", path, when(last))
	case keptDays != nil && *keptDays > 0 && first.UTC().AddDate(0, 0, *keptDays).Before(time.Now()):
		return fmt.Errorf(`%s begins at %s, and trends are kept for %d days: lengthen that with "windsnap trends keep"`, path, when(first), *keptDays)
	}
	job.note("%s has %s of %s on %s, from %s to %s.", path, api.Count(values, "value"), api.Count(len(sensors), "sensor"),
		api.Count(len(turbines), "turbine"), when(first), when(last+api.Time(trend.Step)))
	if len(file.LeftOut) > 0 {
		job.note("It has %s left out, for naming no sensor: %s.", api.Count(len(file.LeftOut), "column"), catalog.SomeOf(file.LeftOut))
	}
	return nil
}

func (job *trendImport) notePassedOver(path string, file *scada.File) {
	note := func(count int, why string) {
		if count > 0 {
			job.note("%s has %s left out, %s.", path, api.Count(count, "value"), why)
		}
	}
	for _, said := range file.Notes() {
		job.note("%s: %s", path, said)
	}
	note(file.Impossible, fmt.Sprint("for being impossible. The first is in ", file.FirstImpossible))
	note(file.Repeated, "for repeating an earlier line")
}

func (job *trendImport) add(r api.TrendRow, _ trend.Value) error {
	if job.remove {
		r.Mean = nil
	}
	// Each day costs headquarters its own syncs, so a request has few of them.
	const longest = 32 * 24 * time.Hour
	if n := len(job.waiting); n == api.MaxImportedRows || n > 1000 && time.Duration(r.Time-job.waiting[0].Time).Abs() > longest {
		if err := job.send(); err != nil {
			return err
		}
	}
	job.waiting = append(job.waiting, r)
	return nil
}

func (job *trendImport) send() error {
	done, err := job.ImportTrends(job.Ctx, job.waiting)
	if err != nil {
		return fmt.Errorf("the import stopped after %s, and is safe to run again: %w", api.Count(job.done.Stored, "value"), err)
	}
	job.waiting, job.done.Stored, job.done.Measured = job.waiting[:0], job.done.Stored+done.Stored, job.done.Measured+done.Measured
	return nil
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
