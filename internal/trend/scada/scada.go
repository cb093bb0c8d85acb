// Package scada reads the ten-minute values that a site's SCADA system has exported as CSV, or that windsnap has.
// It takes about ten bytes of memory for each value.
package scada

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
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
	// Columns gives sensors' names to those that the file uses, perhaps with a word such as "max". An empty one leaves its columns out.
	Columns map[string]string
	// Seen, if set, is shared by files that must not contradict each other.
	Seen Seen
	// Now, if set, is when the file is imported. Its times must be over by then, and within KeptDays if those are set.
	Now      sample.Time
	KeptDays int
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
	// Odd has the lines that Each has left out, or left a value out of, for a fault of their own.
	Odd OddLines

	layout
	figures   []string // What a row beside the header says that each column has, such as "Max".
	unread    []csvfile.HeadRow
	unnamed   []int // The columns of LeftOut.
	options   Options
	table     *csvfile.Reader
	clock     *csvfile.Clock
	lineClock *csvfile.Clock               // The current line's.
	lacksTime bool                         // That line's could not be read.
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
// If a later line contradicts one, neither stands: visit gets it again, as a row with no mean.
func (f *File) Each(visit func(api.TrendRow, trend.Value) error) error {
	periods := times{}
	var err error
	var head error // The fault of a line that may begin another export. With no values after it, that is only a footer.
	for f.table.Next() || f.table.Err() != nil {
		if err != nil && f.lacksTime && f.table.FollowsHead() {
			head = cmp.Or(head, err)
		}
		err, f.lacksTime = f.table.Err(), false
		if f.table.Resume(); head != nil && f.mayHaveValues() {
			return anotherHead(head)
		} else if err == nil {
			err = f.line(periods, visit)
		}
		if f.lacksTime && isOdd(err) && (slices.ContainsFunc(f.sensors, f.hasWord) || f.mayNameATurbine()) {
			head = cmp.Or(head, err)
		}
		if err := f.Odd.endLine(err); err != nil {
			return err
		}
	}
	if err := f.Odd.check(); err != nil || f.options.Unchecked {
		return err
	}
	return periods.check(f.sensor != absent && f.column(named("imported")) != absent)
}

// line visits the current line's sound values. It returns the first odd fault, unless there is a worse one.
func (f *File) line(periods times, visit func(api.TrendRow, trend.Value) error) (odd error) {
	place, err := f.place()
	if err != nil {
		return err
	}
	periods[trend.PeriodOf(sample.Time(place.Time))] = true
	for i := range f.sensors {
		row, value, err := f.value(place, &f.sensors[i])
		if err != nil && !isOdd(err) {
			return err
		}
		if odd = cmp.Or(odd, err); row.Sensor != "" {
			if err := visit(row, value); err != nil {
				return err
			}
		}
	}
	return odd
}

// anotherHead refuses a file for a line that may begin other columns, units or another zone.
func anotherHead(fault error) error {
	return fmt.Errorf("%s. If another export begins there, import it as a file of its own", fault.Error())
}

// mayNameATurbine reports whether the current line may be another title, in a file that has nothing else to tell turbines apart.
func (f *File) mayNameATurbine() bool {
	return f.turbine == absent && f.table.HasTitles() && !f.mayHaveValues()
}

// mayHaveValues reports whether the current line has a time, or a number where a sensor's would be.
func (f *File) mayHaveValues() bool {
	_, err := new(*f.clock).Time()
	return err == nil || slices.ContainsFunc(f.sensors, func(s sensor) bool { return f.table.Text(s.columns[mean]) != "" && !f.hasWord(s) })
}

func (f *File) hasWord(s sensor) bool {
	_, err := f.table.Number(s.columns[mean])
	return err != nil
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
	switch f.lacksTime = err != nil; {
	case err != nil:
		return row, err
	case !f.clock.Absolute:
		return row, errors.New("the file's times have no dates")
	case max(exact-at, at-exact) > stampSlack:
		return row, f.table.Oddf(f.clock.Columns[0], "%.40q is not a multiple of ten minutes, and trends are ten-minute values", f.stamp())
	case f.options.StampedAtEnd:
		at -= trend.Step
	}
	row.Time, row.Farm = api.Time(at), f.options.Farm
	if err := f.checkAge(at); err != nil {
		return row, err
	}
	if f.farm != absent {
		if row.Farm, err = strconv.Atoi(f.table.Text(f.farm)); err != nil || f.options.Farm != 0 && row.Farm != f.options.Farm {
			return row, f.table.Oddf(f.farm, "that is not the farm's number")
		}
	}
	if row.Farm == 0 {
		farms := f.names.FarmsWith(name)
		if len(farms) == 0 {
			return row, f.table.Oddf(absent, "no farm has a turbine named %.40q: say which farm the file is of, with --farm", name)
		} else if len(farms) > 1 {
			return row, errors.New("say which farm the file is of, with --farm")
		}
		row.Farm = farms[0]
	}
	turbine := f.names.Typed(row.Farm, name)
	if turbine == nil {
		return row, f.table.Oddf(absent, "farm %d has no turbine %.40q", row.Farm, name)
	}
	row.Turbine = turbine.ID
	return row, nil
}

// stamp is the current line's time as it is written.
func (f *File) stamp() string {
	text := f.table.Text(f.clock.Columns[0])
	if len(f.clock.Columns) > 1 {
		text += " " + f.table.Text(f.clock.Columns[1])
	}
	return text
}

// checkAge takes a time that is up to a day ahead for a sign of the wrong zone, which would move every line.
func (f *File) checkAge(at sample.Time) error {
	o, column := &f.options, f.clock.Columns[0]
	switch ahead := trend.PeriodOf(at) - trend.PeriodOf(o.Now); {
	case o.Now == 0:
	case ahead > trend.Day:
		return f.table.Oddf(column, "%.40q is in the future", f.stamp())
	case ahead >= 0:
		return f.table.Errorf(column, "%.40q has ten minutes which are not over: check --zone and --stamps", f.stamp())
	case o.KeptDays > 0 && -ahead > trend.Period(o.KeptDays)*trend.Day:
		return f.table.Oddf(column, `%.40q is too old, since trends are kept for %d days: lengthen that with "windsnap trends keep"`, f.stamp(), o.KeptDays)
	}
	return nil
}

// value reads one sensor of the current line. The row has no sensor if there is nothing to visit.
func (f *File) value(row api.TrendRow, s *sensor) (none api.TrendRow, v trend.Value, err error) {
	for stat, into := range [...]**float32{mean: &row.Mean, lowest: &row.Min, highest: &row.Max, deviation: &row.Deviation} {
		if s.columns[stat] == absent {
			continue
		}
		number, err := f.table.Number(s.columns[stat])
		if f.table.MayBeCut(s.columns[stat]) {
			err = f.table.Oddf(s.columns[stat], "the line ends here, so this may be cut short")
		}
		if err != nil {
			if isGood, unknown := f.table.IsGood(s.qualities); !isGood && unknown == nil { // A historian writes why in its place.
				return none, v, nil
			}
			return none, v, err
		}
		if math.Abs(number) <= math.MaxFloat32 {
			*into = new(float32(number))
		}
	}
	if row.Sensor = s.name; row.Mean == nil {
		return none, v, nil
	}
	if f.sensor != absent {
		row.Sensor = f.rename(f.table.Text(f.sensor))
	}
	if row.Sensor == "" {
		return none, v, nil
	}
	if v, err = f.importer.Value(&row); err != nil {
		return none, v, f.table.Oddf(s.columns[mean], "%.80q of turbine %d: %s", row.Sensor, row.Turbine, err)
	}
	kind := &f.cat.Kinds[v.Group.Kind]
	if err := f.checkUnits(s, row.Sensor, kind); err != nil {
		return none, v, err
	}
	if isUsable, err := f.isUsable(s, &row, kind); !isUsable {
		return none, v, err
	}
	const twice = "%q of turbine %d has another value for these ten minutes in an earlier line or file: keep one of them"
	switch news := f.options.Seen.add(row.Farm, v, !f.options.Unchecked); {
	case news == first:
		return row, v, nil
	case news == repeat:
		f.Repeated++
		return none, v, nil
	case news == dropped:
		return none, v, nil
	case f.lineClock.MayComeTwice():
		return none, v, f.table.Errorf(s.columns[mean], twice+" or, if the clocks went back that night, give the file's time zone, such as --zone Europe/Berlin, and don't sort the rows", row.Sensor, row.Turbine)
	case news == contradiction:
		row.Mean = nil
		return row, v, f.table.Oddf(s.columns[mean], twice, row.Sensor, row.Turbine)
	}
	return none, v, f.table.Oddf(s.columns[mean], twice, row.Sensor, row.Turbine)
}

// checkUnits checks those that a line gives, and those of a long file's headings, for which a line must first name the sensor.
func (f *File) checkUnits(s *sensor, name string, kind *catalog.Kind) (err error) {
	check := func(column int, unit string) {
		if err == nil && unit != "" && !lang.SameUnit(unit, kind.Unit) {
			err = f.table.Errorf(column, "the catalogue has %s in %q", name, kind.Unit)
		}
	}
	for _, column := range s.columns {
		if column != absent && f.sensor != absent {
			check(column, f.table.Columns[column].Unit)
		}
	}
	for _, column := range s.units {
		if unit := bare(f.table.Text(column)); f.sensor != absent || isOtherUnit(unit, kind) {
			check(column, unit)
		}
	}
	return err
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
