package scada

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/trend"
)

// Source is a file that can be read twice.
type Source struct {
	Name string
	Open func() (io.ReadCloser, error)
}

// Import takes some files into trends, for the command and the page alike.
type Import struct {
	Options
	Catalog *catalog.Catalog
	Files   []Source
	// Remove takes away what importing the files has added.
	Remove bool
}

// Check reads all the files through, so that a fault in one changes nothing. One that is refused is described by its columns alone.
func (job *Import) Check(ctx context.Context) (described []api.TrendFile, err error) {
	job.Seen, job.Unchecked, job.Now = Seen{}, job.Remove, sample.Now()
	unmatched, names := maps.Clone(job.Columns), job.Catalog.Names()
	for name, sensor := range job.Columns {
		if _, stat := figureGiven(names, sensor); sensor != "" && stat == absent && len(names.Find(sensor)) == 0 {
			return nil, fmt.Errorf("--column gives %.80q to %.80q, which is no sensor of the catalogue", name, sensor)
		}
	}
	for _, source := range job.Files {
		out := api.TrendFile{Name: source.Name}
		file, err := job.describe(ctx, source, &out)
		if file != nil {
			out.LeftOut, out.Unknown = file.LeftOut, file.unknownNames()
		}
		if err != nil {
			return append(described, out), err
		}
		out.Notes, out.Odd = file.Notes(), file.Odd.First
		if described = append(described, out); len(out.Sensors) == 0 && file.Repeated == 0 {
			return described, fmt.Errorf("%s has no values", source.Name)
		}
		maps.DeleteFunc(unmatched, func(name, _ string) bool { return file.Renamed[name] })
	}
	if len(unmatched) > 0 {
		return described, fmt.Errorf("--column names what no file has: %s", catalog.SomeOf(slices.Sorted(maps.Keys(unmatched))))
	}
	if job.Seen.forget() { // The sums have values that later lines have taken back.
		for i, source := range job.Files {
			if _, err := job.describe(ctx, source, &described[i]); err != nil {
				return described, err
			}
		}
	}
	return described, nil
}

// describe sums up a file's values in out, unless it is refused.
func (job *Import) describe(ctx context.Context, source Source, out *api.TrendFile) (*File, error) {
	found := contents{cat: job.Catalog, sensors: map[catalog.Sensor]*sensorContents{}, turbines: map[[2]int]bool{}}
	file, err := job.read(ctx, source, found.add)
	if err == nil {
		found.describe(out)
	}
	return file, err
}

// Store gives send the values that Check has found.
func (job *Import) Store(ctx context.Context, send func(context.Context, []api.TrendRow) (api.TrendsImported, error)) (total api.TrendsImported, err error) {
	// Each day costs headquarters its own syncs, so a batch has few of them.
	const longest = 32 * 24 * time.Hour
	var waiting []api.TrendRow
	flush := func() error {
		done, err := send(ctx, waiting)
		if err != nil {
			return fmt.Errorf("the import stopped after %s, and is safe to run again: %w", api.Count(total.Stored, "value"), err)
		}
		waiting, total.Stored, total.Measured = waiting[:0], total.Stored+done.Stored, total.Measured+done.Measured
		return nil
	}
	add := func(r api.TrendRow, _ trend.Value) (err error) {
		if n := len(waiting); n == api.MaxImportedRows || n > 1000 && time.Duration(r.Time-waiting[0].Time).Abs() > longest {
			err = flush()
		}
		r.Remove = job.Remove
		waiting = append(waiting, r)
		return err
	}
	job.Seen.forget()
	for _, source := range job.Files {
		if _, err := job.read(ctx, source, add); err != nil {
			return total, err
		}
	}
	if len(waiting) > 0 {
		err = flush()
	}
	return total, err
}

func (job *Import) read(ctx context.Context, source Source, visit func(api.TrendRow, trend.Value) error) (*File, error) {
	in, err := source.Open()
	if err != nil {
		return nil, err
	}
	defer in.Close()
	file, err := Open(in, job.Catalog, job.Options)
	if err == nil {
		err = file.Each(func(r api.TrendRow, v trend.Value) error { return cmp.Or(visit(r, v), ctx.Err()) })
	}
	if err != nil {
		return file, fmt.Errorf("%s: %w", source.Name, err)
	}
	return file, nil
}

// contents sums up a file's values.
type contents struct {
	cat         *catalog.Catalog
	sensors     map[catalog.Sensor]*sensorContents
	turbines    map[[2]int]bool
	first, last api.Time
}

type sensorContents struct {
	api.TrendFileSensor
	has [stats]bool
}

func (c *contents) add(r api.TrendRow, v trend.Value) error {
	if r.Mean == nil { // It is taken back, so Check will sum up again.
		return nil
	}
	id := catalog.Sensor{Kind: v.Group.Kind, Index: v.Sensor}
	s := c.sensors[id]
	if s == nil {
		kind := &c.cat.Kinds[id.Kind]
		s = &sensorContents{TrendFileSensor: api.TrendFileSensor{Sensor: kind.SensorName(id.Index), Unit: kind.Unit, Lowest: v.Mean, Highest: v.Mean}}
		c.sensors[id] = s
	}
	s.Values, s.Lowest, s.Highest = s.Values+1, min(s.Lowest, v.Mean), max(s.Highest, v.Mean)
	s.has = [...]bool{mean: true, lowest: s.has[lowest] || r.Min != nil, highest: s.has[highest] || r.Max != nil, deviation: s.has[deviation] || r.Deviation != nil}
	c.first, c.last, c.turbines[[2]int{r.Farm, r.Turbine}] = min(cmp.Or(c.first, r.Time), r.Time), max(c.last, r.Time), true
	return nil
}

func (c *contents) describe(out *api.TrendFile) {
	out.Sensors, out.Values, out.Since, out.Until = nil, 0, 0, 0
	for _, s := range c.sensors {
		for stat, name := range [...]string{mean: "mean", lowest: "min", highest: "max", deviation: "deviation"} {
			if s.has[stat] {
				s.Figures = append(s.Figures, name)
			}
		}
		out.Sensors, out.Values = append(out.Sensors, s.TrendFileSensor), out.Values+s.Values
	}
	slices.SortFunc(out.Sensors, func(a, b api.TrendFileSensor) int { return cmp.Compare(a.Sensor, b.Sensor) })
	if out.Turbines = len(c.turbines); out.Turbines > 0 {
		out.Since, out.Until = c.first, c.last+api.Time(trend.Step)
	}
}
