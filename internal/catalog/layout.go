package catalog

import (
	"cmp"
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
	},
	required: []string{"farm", "turbine"},
}

var (
	// idPattern is a number after letters, such as WTG-07.
	idPattern       = regexp.MustCompile(`^[\pL#][\pL ._#-]*(\d{1,9})$`)
	neighbourItem   = regexp.MustCompile(`(\d+)(?: ?(?:-|–|to) ?\pL*(\d+))?`)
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

func (s *sheet) neighbours() []int {
	text := s.text("neighbours")
	items := neighbourItem.FindAllStringSubmatch(text, -1)
	if text != "" && items == nil || neighbourAsDate.MatchString(text) {
		s.fault("neighbours", "%.40q is not a list of turbine numbers, such as 1 2 4: if the spreadsheet made a date of it, format the column as text", text)
		return nil
	}
	var out []int
	for _, m := range items {
		first, _ := strconv.Atoi(m[1])
		last, _ := strconv.Atoi(cmp.Or(m[2], m[1]))
		if last < first || last > MaxNumber || len(out)+last-first >= MaxTurbines {
			s.fault("neighbours", "%.40q is not a rising range of one farm's turbines", m[0])
			return nil
		}
		for n := first; n <= last; n++ {
			out = append(out, n)
		}
	}
	slices.Sort(out)
	return slices.Compact(out)
}

// turbineModel finds a row's model. Where the sensor sheet names models, it must be one of them.
func (im *importer) turbineModel(s *sheet, named bool) int {
	name, models := s.text("model"), im.cat.Models
	if !named {
		return im.model(cmp.Or(name, defaultModel))
	}
	i := slices.IndexFunc(models, func(m Model) bool { return Fold(m.Name) == Fold(name) || name == "" && len(models) == 1 })
	if i < 0 {
		s.fault("model", "the model %.40q is not one that the sensor sheet names under 'models', such as %q", name, models[0].Name)
	}
	return max(0, i)
}

func (im *importer) readLayout(in io.Reader) {
	farms, lines, named := map[int]*Farm{}, map[[2]int]int{}, len(im.cat.Models) > 0
	before := len(im.faults)
	s := layoutForm.open(in, &im.faults)
	for s != nil && s.next() {
		id := s.id("farm")
		t := Turbine{ID: s.id("turbine"), Feeder: 1, Model: im.turbineModel(s, named), Neighbours: s.neighbours(), Hz: s.number("hz", 0)}
		if s.has("feeder") {
			t.Feeder = max(1, s.id("feeder"))
		}
		if line := lines[[2]int{id, t.ID}]; id == 0 || t.ID == 0 {
			continue
		} else if line != 0 {
			s.fault("", "farm %d has a turbine %d already, on line %d", id, t.ID, line)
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
	}
	complete := len(im.faults) == before // A faulty row would make its neighbours look faulty too.
	for _, id := range slices.Sorted(maps.Keys(farms)) {
		f := farms[id]
		slices.SortFunc(f.Turbines, func(a, b Turbine) int { return cmp.Compare(a.ID, b.ID) })
		for i := range f.Turbines {
			if reason := im.cat.turbineFault(f, &f.Turbines[i]); reason != "" && complete {
				im.faultAt(&layoutForm, lines[[2]int{id, f.Turbines[i].ID}], reason)
			}
		}
		im.cat.Farms = append(im.cat.Farms, *f)
	}
}
