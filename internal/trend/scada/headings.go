package scada

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/windsnap/windsnap/internal/base/csvfile"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/lang"
)

// What a column says of its sensor.
const (
	mean = iota
	lowest
	highest
	deviation
	stats

	absent = -1
)

const idWords = `([ _]?(name|id|number|no))?$`

const statWords = `(?:(mean|average|avg|ave)|(min|minimum)|(max|maximum)|(std|sd|sdv|stdev|std[ _.]*dev|standard[ _]deviation|deviation))`

var (
	statAlone  = regexp.MustCompile(`(?i)^` + statWords + `$`)
	statAfter  = regexp.MustCompile(`(?i)[ _,.:-]*` + statWords + `\.?$`)
	statBefore = regexp.MustCompile(`(?i)^` + statWords + `[ _,.:-]+`)
	ofTurbines = regexp.MustCompile(`(?i)^((wind[ _]?)?turbine|wtg)` + idWords)
	ofAssets   = regexp.MustCompile(`(?i)^(station|asset)` + idWords) // Beside a column of turbines, it is of sites.
	ofUnits    = regexp.MustCompile(`(?i)^((eng(ineering)?[ _.]*)?units?([ _]of[ _]measure(ment)?)?|uom)$`)
	unitAfter  = regexp.MustCompile(`(?i)(units?|uom)(\.\d+)?$`)
	ofExports  = regexp.MustCompile(`^(count|imported)$`)
	inBrackets = regexp.MustCompile(`\s*[(\[]([^()\[\]]*[^()\[\]\d][^()\[\]]*)[)\]]`)
)

// layout is the columns of a file. A long file names a sensor in each line, and a wide one has columns for each.
type layout struct {
	farm, turbine, sensor int
	sensors               []sensor
}

type sensor struct {
	name      string // Empty in a long file.
	columns   [stats]int
	units     []int // The columns whose cells give its unit.
	qualities []csvfile.Qualities
}

func newSensor(name string) sensor {
	return sensor{name: name, columns: [stats]int{absent, absent, absent, absent}}
}

// cutStat returns a heading without the word that a pattern finds, and what that word stands for.
func cutStat(pattern *regexp.Regexp, heading string) (name string, stat int) {
	match := pattern.FindStringSubmatch(heading)
	if match == nil {
		return "", absent
	}
	return pattern.ReplaceAllString(heading, ""), slices.IndexFunc(match[1:], func(word string) bool { return word != "" })
}

func (f *File) column(isIt func(name string) bool) int {
	return slices.IndexFunc(f.table.Columns, func(c csvfile.Column) bool { return isIt(c.Name) })
}

func named(word string) func(string) bool {
	return func(name string) bool { return strings.EqualFold(name, word) }
}

func (f *File) rename(name string) string {
	if other, given := f.options.Columns[name]; given {
		f.Renamed[name] = true
		return other
	}
	return name
}

func (f *File) readHeadings() error {
	f.readHeadRows()
	f.layout = layout{farm: f.column(named("farm")), turbine: f.column(ofTurbines.MatchString), sensor: f.column(named("sensor"))}
	if f.turbine == absent {
		f.turbine = f.column(ofAssets.MatchString)
	}
	switch {
	case f.turbine == absent && f.options.Turbine == "":
		return errors.New(`no column is headed "turbine": say which one the file is of, with --turbine`)
	case f.turbine != absent && f.options.Turbine != "":
		return fmt.Errorf("the column %q names the turbines, so leave out --turbine", f.table.Columns[f.turbine].Heading)
	case f.sensor != absent:
		f.sensors = []sensor{newSensor("")}
	}
	var unread []int
	for i := range f.table.Columns {
		if !f.clock.Has(i) && !slices.Contains([]int{f.farm, f.turbine, f.sensor}, i) && !f.readUnits(i) {
			if isRead, err := f.readHeading(i); err != nil {
				return err
			} else if !isRead {
				unread = append(unread, i)
			}
		}
	}
	heeded := f.findQualities()
	for _, i := range unread {
		if heading := f.table.Label(i); heading != "" && !heeded[i] && (f.sensor == absent || !ofExports.MatchString(heading)) {
			f.LeftOut = append(f.LeftOut, strings.TrimSpace(heading+" "+f.figures[i]))
			f.unnamed = append(f.unnamed, i)
		}
	}
	for _, s := range f.sensors {
		if s.columns[mean] == absent {
			return fmt.Errorf("no column has the mean of %s", strings.TrimSpace("the sensor "+s.name))
		}
	}
	if len(f.sensors) == 0 {
		return fmt.Errorf("no heading is the name or tag of a sensor: it has %s. Add those to the catalogue as tags, or use --column", catalog.SomeOf(f.LeftOut))
	}
	return nil
}

// unknownNames returns the keys of Options.Columns that would bring in the columns of LeftOut. The figures of one thing share a key.
func (f *File) unknownNames() (names []string) {
	stems, columns := map[int]string{}, map[string]int{}
	for _, i := range f.unnamed {
		after, _ := cutStat(statAfter, f.table.Columns[i].Name)
		before, _ := cutStat(statBefore, f.table.Columns[i].Name)
		stems[i] = cmp.Or(after, before, f.table.Columns[i].Name)
		columns[stems[i]]++
	}
	for _, i := range f.unnamed {
		name := f.table.Columns[i].Heading
		if columns[stems[i]] > 1 {
			name = stems[i]
		}
		if name != "" && !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	return names
}

// findQualities gives each sensor its columns of qualities, and returns those. In a long file, all are about the line's value.
func (f *File) findQualities() map[int]bool {
	stems := map[string]int{}
	for _, s := range f.sensors {
		stems[s.name] = s.columns[mean]
		for own, name := range f.options.Columns {
			if name == s.name {
				stems[own], stems[statAfter.ReplaceAllString(own, "")] = s.columns[mean], s.columns[mean]
			}
		}
	}
	heeded, found := map[int]bool{}, f.table.Qualities(stems)
	for _, about := range slices.Sorted(maps.Keys(found)) {
		at := slices.IndexFunc(f.sensors, func(s sensor) bool {
			return f.sensor != absent || about != absent && slices.Contains(s.columns[:], about)
		})
		for _, q := range found[about] {
			if at != absent && f.rename(f.table.Columns[q.Column].Heading) != "" {
				f.sensors[at].qualities, heeded[q.Column] = append(f.sensors[at].qualities, q), true
			}
		}
	}
	return heeded
}

func bare(unit string) string { return strings.Trim(unit, "()[] -") }

// isOtherUnit reports whether a word, which need not be a unit at all, is another of a kind's quantity.
func isOtherUnit(word string, kind *catalog.Kind) bool {
	_, _, converts := lang.Conversion(word, kind.Unit)
	return word != "" && converts && !lang.SameUnit(word, kind.Unit)
}

// readUnits reports whether a column gives a sensor's unit. In a wide file, it follows one of that sensor's.
func (f *File) readUnits(column int) bool {
	c := f.table.Columns[column]
	at := slices.IndexFunc(f.sensors, func(s sensor) bool {
		return f.sensor != absent || column > 0 && slices.Contains(s.columns[:], column-1)
	})
	if at == absent {
		return false
	}
	name := c.Name
	if f.sensor == absent {
		name = unitAfter.FindString(name)
	}
	if !ofUnits.MatchString(strings.TrimRight(name, ".0123456789")) || f.sensor != absent && len(f.sensors[at].units) > 0 || f.rename(c.Heading) == "" {
		return false
	}
	f.sensors[at].units = append(f.sensors[at].units, column)
	return true
}

// readHeading reports whether a column has something of a sensor.
func (f *File) readHeading(column int) (bool, error) {
	c := f.table.Columns[column]
	if f.rename(c.Heading) == "" {
		return false, nil
	}
	name, stat := cutStat(statAlone, c.Name)
	if f.sensor == absent {
		var kinds []*catalog.Kind
		name, stat, kinds = f.sensorIn(&c)
		for _, kind := range kinds {
			for _, r := range f.table.HeadRows() {
				if unit := bare(r.Cells[column]); r.IsTitle && c.Unit == "" && isOtherUnit(unit, kind) {
					c.Unit = unit
				}
			}
			if c.Unit != "" && !lang.SameUnit(c.Unit, kind.Unit) {
				return false, fmt.Errorf("the column %q is in %q, and the catalogue has %s in %q: write that if it is another spelling, or else convert it, or leave it out with --column", c.Heading, c.Unit, name, kind.Unit)
			}
		}
	}
	if stat = f.figureOf(column, stat); stat == absent {
		return false, nil
	}
	if err := f.checkMerged(column); err != nil {
		return false, err
	}
	at := slices.IndexFunc(f.sensors, func(s sensor) bool { return s.name == name || slices.Equal(f.single(s.name), f.single(name)) })
	if at == absent {
		at, f.sensors = len(f.sensors), append(f.sensors, newSensor(name))
	}
	if other := f.sensors[at].columns[stat]; other != absent {
		return false, fmt.Errorf("the columns %q and %q stand for the same thing: leave one out with --column", f.table.Columns[other].Heading, c.Heading)
	}
	f.sensors[at].columns[stat] = column
	return true, nil
}

// sensorIn reads a wide file's heading, whose brackets may hold a unit and a word such as "max". It leaves the column only the unit.
func (f *File) sensorIn(c *csvfile.Column) (name string, stat int, kinds []*catalog.Kind) {
	if f.Renamed[c.Heading] {
		c.Name = c.Heading
	}
	words := []string{c.Unit}
	if name, stat, kinds = f.sensorOf(c.Name); kinds == nil && !f.Renamed[c.Name] {
		name, stat, kinds = f.sensorOf(inBrackets.ReplaceAllString(c.Name, ""))
		for _, match := range inBrackets.FindAllStringSubmatch(c.Name, -1) {
			words = append(words, strings.TrimSpace(match[1]))
		}
	}
	c.Unit = ""
	mayHaveStat := stat == mean
	for _, word := range words {
		switch _, said := cutStat(statAlone, word); {
		case mayHaveStat && said != absent:
			stat = said
		case c.Unit != "" && c.Unit != word:
			return "", absent, nil
		default:
			c.Unit = word
		}
	}
	return name, stat, kinds
}

// single returns the one sensor that a name stands for in each model.
func (f *File) single(name string) (sensors []catalog.Sensor) {
	for _, s := range f.names.Find(name) {
		if s.Index != catalog.Whole || f.cat.Kinds[s.Kind].Count == 1 {
			sensors = append(sensors, catalog.Sensor{Kind: s.Kind, Index: max(0, s.Index)})
		}
	}
	return sensors
}

func (f *File) kindsOf(name string) (kinds []*catalog.Kind) {
	for _, s := range f.single(name) {
		kinds = append(kinds, &f.cat.Kinds[s.Kind])
	}
	return kinds
}

// figureGiven reads a value of Options.Columns such as "power max". The stat is absent for any other.
func figureGiven(names *catalog.Names, given string) (sensor string, stat int) {
	if sensor, stat = cutStat(statAfter, given); stat == absent || len(names.Find(given)) > 0 || len(names.Find(sensor)) == 0 {
		return "", absent
	}
	return sensor, stat
}

// sensorOf reads a heading with no unit. One that is a sensor's name as it stands is that one's mean, whatever it ends in.
func (f *File) sensorOf(heading string) (name string, stat int, kinds []*catalog.Kind) {
	if name, stat = figureGiven(f.names, f.options.Columns[heading]); stat != absent {
		f.Renamed[heading] = true
		return name, stat, f.kindsOf(name)
	}
	for _, pattern := range []*regexp.Regexp{nil, statAfter, statBefore} {
		if name, stat = heading, mean; pattern != nil {
			name, stat = cutStat(pattern, heading)
		}
		if stat != absent && f.rename(name) == "" {
			break
		}
		if kinds = f.kindsOf(f.rename(name)); kinds != nil {
			return f.rename(name), stat, kinds
		}
	}
	return "", absent, nil
}
