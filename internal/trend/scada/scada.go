// Package scada reads the ten-minute values that a site's SCADA system has exported as CSV, or that windsnap has.
// It takes about four bytes of memory for each value.
package scada

import (
	"errors"
	"io"
	"math"
	"strconv"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/csvfile"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/lang"
	"github.com/windsnap/windsnap/internal/sample"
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
	// Seen, if set, is shared by files that must not contradict each other.
	Seen Seen
	// Unchecked lets bad, impossible and contradicting values pass, for taking an import away.
	Unchecked bool
}

// stampSlack is how far from its ten minutes a logger's stamp, or a spreadsheet's rounded one, may lie.
const stampSlack = 5 * sample.Second

// File is an open one.
type File struct {
	// LeftOut has the headings that name no sensor.
	LeftOut []string
	// Renamed has the keys of Options.Columns that it has come upon.
	Renamed map[string]bool
	// Impossible and Repeated count the values that Each has passed over.
	Impossible, Repeated int
	FirstImpossible      error

	layout
	figures   []string // What a row beside the header says that each column has, such as "Max".
	unread    []csvfile.HeadRow
	options   Options
	table     *csvfile.Reader
	clock     *csvfile.Clock
	lineClock *csvfile.Clock               // The current line's.
	clocks    map[[3]string]*csvfile.Clock // By farm, turbine and sensor, since each has autumn's repeated hour in its own order.
	cat       *catalog.Catalog
	names     *catalog.Names
	importer  *trend.Importer
}

// Open reads the headings.
func Open(in io.Reader, cat *catalog.Catalog, o Options) (*File, error) {
	o.AnyOrder = true // An hour that comes twice shows as two values for one time.
	table, err := csvfile.Open(in, o.Options)
	if err != nil {
		return nil, err
	}
	if o.Farm == 0 && len(cat.Farms) == 1 {
		o.Farm = cat.Farms[0].ID
	}
	if o.Seen == nil {
		o.Seen = Seen{}
	}
	f := &File{Renamed: map[string]bool{}, options: o, table: table, clock: table.Clock(), clocks: map[[3]string]*csvfile.Clock{}, cat: cat, names: cat.Names(), importer: trend.NewImporter(cat)}
	return f, f.readHeadings()
}

// Each gives visit every usable value once, in the file's order, both as the API takes it and as that will be stored.
func (f *File) Each(visit func(api.TrendRow, trend.Value) error) error {
	periods := times{}
	for f.table.Next() {
		place, err := f.place()
		if err != nil {
			return err
		}
		periods[trend.PeriodOf(sample.Time(place.Time))] = true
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
	if err := f.table.Err(); err != nil || f.options.Unchecked {
		return err
	}
	return periods.check(f.sensor != absent && f.column(named("imported")) != absent)
}

// place reads the time, farm and turbine of the current line.
func (f *File) place() (row api.TrendRow, err error) {
	name := f.options.Turbine
	if f.turbine != absent {
		name = f.table.Text(f.turbine)
	}
	key := [...]string{f.table.Text(f.farm), name, f.table.Text(f.sensor)}
	if f.clocks[key] == nil {
		f.clocks[key] = new(*f.clock)
	}
	f.lineClock = f.clocks[key]
	exact, err := f.lineClock.Time()
	at := trend.PeriodOf(exact + trend.Step/2).Start()
	switch {
	case err != nil:
		return row, err
	case !f.clock.Absolute:
		return row, errors.New("the file's times have no dates")
	case max(exact-at, at-exact) > stampSlack:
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

// value reads one sensor of the current line. The row has no mean if the line has none that can be used.
func (f *File) value(row api.TrendRow, s *sensor) (_ api.TrendRow, v trend.Value, err error) {
	for stat, into := range [...]**float32{mean: &row.Mean, lowest: &row.Min, highest: &row.Max, deviation: &row.Deviation} {
		if s.columns[stat] == absent {
			continue
		}
		number, err := f.table.Number(s.columns[stat])
		if err != nil {
			if isGood, unknown := f.table.IsGood(s.qualities); !isGood && unknown == nil { // A historian writes why in its place.
				return api.TrendRow{}, v, nil
			}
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
	kind := &f.cat.Kinds[v.Group.Kind]
	if err := f.checkUnits(s, row.Sensor, kind); err != nil {
		return row, v, err
	}
	if isUsable, err := f.isUsable(s, &row, kind); !isUsable {
		return api.TrendRow{}, v, err
	}
	if isRepeat, differs := f.options.Seen.add(row.Farm, v); differs && !f.options.Unchecked {
		advice := "keep one of them"
		if f.lineClock.MayComeTwice() {
			advice += " or, if the clocks went back that night, give the file's time zone, such as --zone Europe/Berlin, and don't sort the rows"
		}
		return row, v, f.table.Errorf(s.columns[mean], "%q of turbine %d has another value for these ten minutes in an earlier line or file: %s", row.Sensor, row.Turbine, advice)
	} else if isRepeat {
		f.Repeated++
		return api.TrendRow{}, v, nil
	}
	return row, v, nil
}

// checkUnits is for a long file, whose headings' units can be checked only once a line names the sensor.
func (f *File) checkUnits(s *sensor, name string, kind *catalog.Kind) error {
	if f.sensor == absent {
		return nil
	}
	for _, column := range append(s.columns[:], f.unit) {
		unit := f.table.Text(column)
		if column != absent && column != f.unit {
			unit = f.table.Columns[column].Unit
		}
		if unit != "" && !lang.SameUnit(unit, kind.Unit) {
			return f.table.Errorf(column, "the catalogue has %s in %q", name, kind.Unit)
		}
	}
	return nil
}

// isUsable counts a value that is not, or has the table count it.
func (f *File) isUsable(s *sensor, row *api.TrendRow, kind *catalog.Kind) (bool, error) {
	if f.options.Unchecked {
		return true, nil
	}
	if isGood, err := f.table.IsGood(s.qualities); !isGood {
		return false, err
	}
	why := trend.Impossible(row, kind)
	if why != nil {
		if f.Impossible++; f.Impossible == 1 {
			f.FirstImpossible = f.table.Errorf(s.columns[mean], "%s", why)
		}
	}
	return why == nil, nil
}
