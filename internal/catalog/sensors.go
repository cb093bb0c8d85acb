package catalog

import (
	"cmp"
	"io"
	"math"
	"reflect"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

var sensorForm = form{
	name: "sensor sheet",
	columns: []string{
		"name|sensor|sensor name|plain name|signal|signal name", "component|subsystem", "count|quantity|qty", "unit|units",
		"hz|rate|rate hz|sample rate|sampling rate", "min|minimum|range min|low", "max|maximum|range max|high", "range",
		"kind|class", "aliases|alias", "tags|tag|site tag|scada tag", "models|model|turbine model",
		"on change|report on change", "usual min", "usual max", "turbine|turbines",
		"states|state names|codes", "snapshot|in snapshots", "station", "no value|no values|invalid value|no data",
		"node|nodes|node id", "register|registers", "register type", "word order|byte order", "scale|scale factor|scaling factor|multiplier", "offset",
	},
	required: []string{"name", "unit", "hz"},
}

const defaultComponent = "general"

var totalName = regexp.MustCompile(`^((grand |sub ?)?totals?|sum|summe|gesamt):?$`)

// sensorRow is a kind as the sheet gives it.
type sensorRow struct {
	Kind
	models []int // Nil means all.
	line   int
}

func (im *importer) readSensors(in io.Reader) {
	s := im.open(&sensorForm, in)
	for s != nil && s.next() {
		before := len(im.faults)
		k := Kind{
			Name: s.text("name"), Component: cmp.Or(Fold(s.text("component")), defaultComponent), Unit: s.text("unit"), Hz: s.number("hz", 0),
			Aliases: s.names("aliases", 0), Tags: s.names("tags", s.number("count", 0)), States: s.states(), OnChange: s.yes("on change"),
		}
		if s.text("snapshot") != "" {
			k.Snapshot = new(s.yes("snapshot"))
		}
		if count := s.number("count", float64(max(1, len(k.Tags)))); count == math.Trunc(count) && count <= MaxCount {
			k.Count = int(max(0, count))
		}
		k.Min, k.Max = s.measurable()
		k.UsualMin, k.UsualMax = s.bounds("usual min", "usual max")
		k.Class, k.Nodes = s.class(&k), s.nodes(k.Count)
		k.MayBeSteady = len(k.Nodes) > 0 && s.text("on change") == ""
		k.Registers, k.Coding = s.registers(k.Count)
		k.NoValue = s.noValues(k.Coding)
		if t := Fold(s.text("turbine")); t != "" && t != "all" {
			s.fault("turbine", "sensors belong to a model, not to one turbine: name the model here under 'models', and give each turbine its model in the layout")
		}
		if totalName.MatchString(Fold(k.Name)) && k.Unit == "" && s.text("component") == "" {
			s.fault("name", "%q looks like a row of totals: delete the row or, if it is a sensor, give its unit or component", k.Name)
		}
		if len(im.faults) == before {
			for _, reason := range k.faults() {
				s.fault("", "%s", reason)
			}
		}
		row := sensorRow{Kind: k, line: s.Line()}
		for _, name := range splitAt(s.text("models"), listSeparators) {
			if Fold(name) != "all" {
				row.models = append(row.models, im.model(name))
			}
		}
		if row.OfFarm = s.text("station") != ""; row.OfFarm && row.models != nil {
			s.fault("station", "a sensor belongs to a station or to turbines: leave 'models' empty")
		} else if row.OfFarm {
			row.models = []int{im.stationModel(s.text("station"))}
		}
		im.rows = append(im.rows, row)
	}
	im.rows = joinNumbered(im.rows)
}

// class reads the kind of a row's sensor. Where none is given, it can still tell a direction.
func (s *sheet) class(k *Kind) Class {
	class := Class(Fold(s.text("kind")))
	switch {
	case class == "analog" || class == "analogue":
		return Analog
	case class == "" && k.LooksLikeDirection():
		return Direction
	case class == Direction && k.InRadians():
		s.fault("kind", "a direction is in degrees: have its gateway send degrees, or leave the kind empty")
	}
	return class
}

func (s *sheet) bounds(low, high string) (float64, float64) {
	if (s.text(low) == "") != (s.text(high) == "") {
		s.fault("", "give both %s and %s, or neither", low, high)
	}
	return s.number(low, 0), s.number(high, 0)
}

// measurable reads what a sensor can measure. A row may give that in two ways, if they agree.
func (s *sheet) measurable() (low, high float64) {
	before := len(*s.faults)
	if low, high = s.bounds("min", "max"); s.text("range") == "" {
		return low, high
	}
	from, to := s.writtenRange()
	if len(*s.faults) == before && s.text("min") != "" && (from != low || to != high) {
		s.fault("range", "%.40q disagrees with min and max, which give %g to %g: correct one, or leave it empty", s.text("range"), low, high)
	}
	return from, to
}

// plainNumber leaves out 1,500 and 1.500, which have two readings.
const plainNumber = `([-+]?(?:\d+(?:[.,]\d\d?)?|0[.,]\d+))`

func parsePlain(text string) float64 {
	x, _ := strconv.ParseFloat(strings.Replace(text, ",", ".", 1), 64)
	return x
}

var rangePattern = regexp.MustCompile(`^` + plainNumber + ` ?(?:to|\.\.\.?|…|-|–) ?` + plainNumber + `$`)

func (s *sheet) writtenRange() (low, high float64) {
	m := rangePattern.FindStringSubmatch(strings.ReplaceAll(s.text("range"), "−", "-"))
	if m == nil {
		s.fault("range", "write %.40q as two plain numbers, such as -50 to 200", s.text("range"))
		return 0, 0
	}
	return parsePlain(m[1]), parsePlain(m[2])
}

// joinNumbered makes one kind of like rows named "x 1", "x 2" and so on, in any order.
func joinNumbered(rows []sensorRow) []sensorRow {
	byName := map[string][]int{}
	for i, r := range rows {
		byName[Fold(r.Name)] = append(byName[Fold(r.Name)], i)
	}
	bare := func(r sensorRow) sensorRow {
		r.Name, r.Tags, r.line = "", make([]string, len(r.Tags)), 0
		r.Nodes, r.Registers = make([]string, len(r.Nodes)), make([]Register, len(r.Registers))
		return r
	}
	joined := make([]bool, len(rows))
	for i, first := range rows {
		stem, ok := strings.CutSuffix(first.Name, " 1")
		if !ok || first.Count != 1 || first.Aliases != nil || byName[Fold(stem)] != nil {
			continue
		}
		for set := &rows[i]; set.Count < MaxCount; set.Count++ {
			candidates := byName[Fold(stem+" "+strconv.Itoa(set.Count+1))]
			at := slices.IndexFunc(candidates, func(j int) bool { return !joined[j] && reflect.DeepEqual(bare(rows[j]), bare(first)) })
			if at < 0 {
				break
			}
			next := &rows[candidates[at]]
			set.Name, set.Tags, joined[candidates[at]] = stem, append(set.Tags, next.Tags...), true
			set.Nodes, set.Registers = append(set.Nodes, next.Nodes...), append(set.Registers, next.Registers...)
		}
	}
	var out []sensorRow
	for i, r := range rows {
		if !joined[i] {
			out = append(out, r)
		}
	}
	return out
}
