package catalog

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

var layoutForm = form{
	name: "layout sheet",
	columns: []string{
		"farm|farm id|farm number|farm no|site", "farm name|site name", "turbine|turbine id|turbine number|turbine no|wtg",
		"model|turbine model|type", "feeder|string|circuit", "neighbours|neighbors|neighbour|neighbor", "hz|rate|rate hz",
		"turbine name|turbine tag|wtg name", "address|addresses", "certificate|certificates", "power curve", "station",
	},
	required: []string{"farm", "turbine"},
}

var (
	// idPattern is a number after letters, such as WTG-07.
	idPattern     = regexp.MustCompile(`^[\pL#][\pL ._#-]*(\d{1,9})$`)
	neighbourItem = regexp.MustCompile(`(\d+)(?: ?(?:-|–|to) ?\pL*(\d+))?`)
	// zeroDecimals ends a whole number that was saved as 2.0, or as 2,0.
	zeroDecimals    = regexp.MustCompile(`(\d)[.,]0+\b`)
	neighbourAsDate = regexp.MustCompile(`(?i)\d/\d+/\d|\d-\d+-\d|jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec`)
)

// id reads the number of a farm, turbine or feeder.
func (s *sheet) id(column string) int {
	n, _ := s.Number(s.at[column])
	if m := idPattern.FindStringSubmatch(s.text(column)); m != nil {
		n, _ = strconv.ParseFloat(m[1], 64)
	}
	if n >= 1 && n <= MaxNumber && n == math.Trunc(n) && strings.ContainsAny(s.text(column), "0123456789") {
		return int(n)
	}
	s.fault(column, "%.40q is not a %s's number, from 1 to %d", s.text(column), column, MaxNumber)
	return 0
}

// turbineName is the name in its own column, or else one such as HOT_T10 that stands for the number.
func (s *sheet) turbineName() string {
	written := s.text("turbine")
	if _, plain := TurbineNumber(written); plain || !idPattern.MatchString(written) || written[0] == '#' {
		written = ""
	}
	return cmp.Or(s.text("turbine name"), written)
}

// readNeighbours reads a list of a farm's turbines, by name or by number, or says why it can't.
func (f *Farm) readNeighbours(text string) (ids []int, fault string) {
	for _, item := range splitAt(zeroDecimals.ReplaceAllString(text, "$1"), listSeparators) {
		named := f.named([]string{item})
		if named == nil {
			named = f.named(strings.Fields(item))
		}
		if named == nil {
			if named, fault = numbersIn(item); fault != "" {
				return nil, fault
			}
		}
		ids = append(ids, named...)
		slices.Sort(ids)
		if ids = slices.Compact(ids); len(ids) >= MaxTurbines {
			return nil, "there are more neighbours than a farm can have"
		}
	}
	return ids, ""
}

// named returns the ids of the turbines with some names, or nil unless each is one's.
func (f *Farm) named(names []string) (ids []int) {
	for _, name := range names {
		i := slices.IndexFunc(f.Turbines, func(t Turbine) bool { return strings.EqualFold(t.Name, name) })
		if i < 0 {
			return nil
		}
		ids = append(ids, f.Turbines[i].ID)
	}
	return ids
}

// numbersIn reads turbines' numbers and ranges, such as "T1 T4-6".
func numbersIn(text string) (ids []int, fault string) {
	items := neighbourItem.FindAllStringSubmatch(text, -1)
	if items == nil || neighbourAsDate.MatchString(text) {
		return nil, fmt.Sprintf("the neighbours %.40q are not turbines' names or numbers, such as 1 2 4: if the spreadsheet made a date of it, format the column as text", text)
	}
	for _, m := range items {
		first, _ := strconv.Atoi(m[1])
		last, _ := strconv.Atoi(cmp.Or(m[2], m[1]))
		if last < first || last > MaxNumber || len(ids)+last-first >= MaxTurbines {
			return nil, fmt.Sprintf("the neighbours %.40q are not a rising range of one farm's turbines", m[0])
		}
		for n := first; n <= last; n++ {
			ids = append(ids, n)
		}
	}
	return ids, ""
}

// turbineModel finds a row's model. Where the sensor sheet names models, it must be one of them.
func (im *importer) turbineModel(s *sheet, named bool) int {
	name, models := s.text("model"), im.cat.Models
	if !named {
		return im.model(cmp.Or(name, defaultModel))
	}
	first := im.firstModel(&sensorRow{})
	if name == "" && len(models) == len(im.stations)+1 {
		name = first
	}
	i := slices.IndexFunc(models, func(m Model) bool { return Fold(m.Name) == Fold(name) })
	if i < 0 {
		s.fault("model", "the model %.40q is not one that the sensor sheet names under 'models', such as %q: if it is spelt rightly, add it there to any sensor that it has", name, first)
	}
	return max(0, i)
}

// place reads a row's turbine or station. It takes the farm so far, and as it was. Either may be nil.
func (im *importer) place(s *sheet, farm, previous *Farm, named bool) (t Turbine) {
	if len(im.stations) > 0 && s.text("station") != "" {
		t = im.station(s, farm, previous)
	} else {
		t = Turbine{ID: s.id("turbine"), Feeder: 1, Model: im.turbineModel(s, named), Name: s.turbineName()}
	}
	t.Hz, t.Addresses, t.Certificates = s.number("hz", 0), splitAt(s.text("address"), "; "), ParseCertificates(s.text("certificate"))
	s.powerCurve(&im.cat.Models[t.Model])
	if s.has("feeder") && (!t.Station || s.text("feeder") != "") {
		t.Feeder = max(1, s.id("feeder"))
	}
	return t
}

func (im *importer) readLayout(in io.Reader, previous *Catalog) {
	farms, lines, named := map[int]*Farm{}, map[[2]int]int{}, len(im.cat.Models) > len(im.stations)
	before, neighbours := len(im.faults), map[[2]int]string{}
	s := im.open(&layoutForm, in)
	for s != nil && s.next() {
		id := s.id("farm")
		t := im.place(s, farms[id], previous.Farm(id), named)
		if line := lines[[2]int{id, t.ID}]; id == 0 || t.ID == 0 {
			continue
		} else if line != 0 {
			s.fault("", "farm %d has a turbine %d already, on line %d: each needs a number of its own, and its name can go under 'turbine name'", id, t.ID, line)
			continue
		}
		if farms[id] == nil {
			farms[id] = &Farm{ID: id}
		}
		f, name := farms[id], s.text("farm name")
		if f.Name = cmp.Or(f.Name, name); name != "" && Fold(name) != Fold(f.Name) {
			s.fault("farm name", "an earlier row calls farm %d %.40q", id, f.Name)
		}
		f.Turbines, lines[[2]int{id, t.ID}] = append(f.Turbines, t), s.Line()
		neighbours[[2]int{id, t.ID}] = s.text("neighbours")
	}
	complete := len(im.faults) == before // A faulty row would make its neighbours look faulty too.
	for _, id := range slices.Sorted(maps.Keys(farms)) {
		f := farms[id]
		slices.SortFunc(f.Turbines, func(a, b Turbine) int { return cmp.Compare(a.ID, b.ID) })
		for i := range f.Turbines {
			t := &f.Turbines[i]
			var reason string
			t.Neighbours, reason = f.readNeighbours(neighbours[[2]int{id, t.ID}])
			if reason == "" && complete {
				reason = cmp.Or(f.twinFault(t), im.cat.turbineFault(f, t))
			}
			if reason != "" {
				im.faultAt(&layoutForm, lines[[2]int{id, t.ID}], reason)
			}
		}
		im.cat.Farms = append(im.cat.Farms, *f)
	}
}
