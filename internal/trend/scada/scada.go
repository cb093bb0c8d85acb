// Package scada reads the ten-minute values that a site's SCADA system has exported as CSV, or that windsnap has.
// Memory does not grow with the file.
package scada

import (
	"errors"
	"io"
	"math"
	"strconv"
	"strings"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/csvfile"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/lang"
	"github.com/windsnap/windsnap/internal/trend"
)

// Options settle what a file may leave open.
type Options struct {
	csvfile.Options
	// Farm and Turbine are for a file that has no column of them.
	Farm    int
	Turbine string
	// StampedAtEnd says that a row's time is the end of its ten minutes.
	StampedAtEnd bool
	// Columns gives sensors' names to those that the file uses. An empty one leaves its columns out.
	Columns map[string]string
}

// File is an open one.
type File struct {
	// LeftOut has the headings that name no sensor.
	LeftOut []string

	layout
	options  Options
	table    *csvfile.Reader
	clock    *csvfile.Clock
	clocks   map[string]*csvfile.Clock // By turbine, since each has autumn's repeated hour in its own order.
	cat      *catalog.Catalog
	names    *catalog.Names
	importer *trend.Importer
}

// Open reads the headings.
func Open(in io.Reader, cat *catalog.Catalog, o Options) (*File, error) {
	table, err := csvfile.Open(in, o.Options)
	if err != nil {
		return nil, err
	}
	if o.Farm == 0 && len(cat.Farms) == 1 {
		o.Farm = cat.Farms[0].ID
	}
	f := &File{options: o, table: table, clock: table.Clock(), clocks: map[string]*csvfile.Clock{}, cat: cat, names: cat.Names(), importer: trend.NewImporter(cat)}
	return f, f.readHeadings()
}

// Each gives visit every value in the file's order, both as the API takes it and as that will be stored.
func (f *File) Each(visit func(api.TrendRow, trend.Value) error) error {
	for f.table.Next() {
		place, err := f.place()
		if err != nil {
			return err
		}
		for i := range f.sensors {
			row, value, err := f.value(place, &f.sensors[i])
			if err == nil && row.Mean != nil {
				err = visit(row, value)
			}
			if err != nil {
				return err
			}
		}
	}
	return f.table.Err()
}

// place reads the time, farm and turbine of the current line.
func (f *File) place() (row api.TrendRow, err error) {
	name := f.options.Turbine
	if f.turbine != absent {
		name = f.table.Text(f.turbine)
	}
	if f.clocks[name] == nil {
		f.clocks[strings.Clone(name)] = f.table.Clock()
	}
	at, err := f.clocks[name].Time()
	switch {
	case err != nil:
		return row, err
	case !f.clock.Absolute:
		return row, errors.New("the file's times have no dates")
	case at%trend.Step != 0:
		return row, f.table.Errorf(f.clock.Columns[0], "that is not a multiple of ten minutes, and trends are ten-minute values")
	case f.options.StampedAtEnd:
		at -= trend.Step
	}
	row.Time, row.Farm = api.Time(at), f.options.Farm
	if f.farm != absent {
		if row.Farm, err = strconv.Atoi(f.table.Text(f.farm)); err != nil || f.options.Farm != 0 && row.Farm != f.options.Farm {
			return row, f.table.Errorf(f.farm, "that is not the farm's number")
		}
	}
	if row.Farm == 0 {
		farms := f.names.FarmsWith(name)
		if len(farms) != 1 {
			return row, errors.New("say which farm the file is of, with --farm")
		}
		row.Farm = farms[0]
	}
	turbine := f.names.Typed(row.Farm, name)
	if turbine == nil {
		return row, &csvfile.Error{Line: f.table.Line(), Reason: "farm " + strconv.Itoa(row.Farm) + " has no turbine " + strconv.Quote(name)}
	}
	row.Turbine = turbine.ID
	return row, nil
}

// value reads one sensor of the current line. The row has no mean if the line has none.
func (f *File) value(row api.TrendRow, s *sensor) (_ api.TrendRow, v trend.Value, err error) {
	for stat, into := range [...]**float32{mean: &row.Mean, lowest: &row.Min, highest: &row.Max, deviation: &row.Deviation} {
		if s.columns[stat] == absent {
			continue
		}
		number, err := f.table.Number(s.columns[stat])
		if err != nil {
			return row, v, err
		}
		if math.Abs(number) <= math.MaxFloat32 {
			*into = new(float32(number))
		}
	}
	if row.Sensor = s.name; row.Mean == nil {
		return row, v, nil
	}
	if f.sensor != absent {
		row.Sensor = f.rename(f.table.Text(f.sensor))
	}
	if row.Sensor == "" {
		return api.TrendRow{}, v, nil
	}
	if v, err = f.importer.Value(&row); err != nil {
		return row, v, f.table.Errorf(s.columns[mean], "%q of turbine %d: %s", row.Sensor, row.Turbine, err)
	}
	if f.unit != absent {
		if unit, own := f.table.Text(f.unit), f.cat.Kinds[v.Group.Kind].Unit; unit != "" && !lang.SameUnit(unit, own) {
			return row, v, f.table.Errorf(f.unit, "the catalogue has %s in %q", row.Sensor, own)
		}
	}
	return row, v, nil
}
