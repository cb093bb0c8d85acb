package catalog

import (
	"bytes"
	"encoding/csv"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/windsnap/windsnap/internal/sample"
)

// SensorSheet writes the kinds in use as the CSV that Import reads.
func (c *Catalog) SensorSheet() []byte {
	rows := [][]string{{
		"name", "component", "count", "unit", "hz", "min", "max", "kind", "aliases", "tags", "models", "on change", "usual min", "usual max", "states", "snapshot",
		"node", "register", "register type", "word order", "scale", "offset", "station", "no value",
	}}
	inUse := c.InUse()
	ofTurbines := slices.DeleteFunc(slices.Clone(inUse), func(id sample.KindID) bool { return c.Kinds[id].OfFarm })
	uniform := !slices.ContainsFunc(c.Models, func(m Model) bool { return !c.isStations(&m) && len(m.Kinds) < len(ofTurbines) })
	for _, id := range inUse {
		k := &c.Kinds[id]
		var models []string
		var station string
		for _, m := range c.Models {
			if has := slices.Contains(m.Kinds, id); has && k.OfFarm {
				station = m.Name
			} else if has && !uniform {
				models = append(models, m.Name)
			}
		}
		rows = append(rows, slices.Concat(
			[]string{k.Name, k.Component, strconv.Itoa(k.Count), k.Unit, cell(k.Hz)}, rangeCells(k.Min, k.Max),
			[]string{classCell(k), namesCell(k.Aliases), namesCell(k.Tags), strings.Join(models, ";"), onChangeCell(k)},
			rangeCells(k.UsualMin, k.UsualMax), []string{statesCell(k.States), choiceCell(k.Snapshot), strings.Join(k.Nodes, ";")}, registerCells(k), []string{station, noValueCell(k.NoValue)}))
	}
	return sheetOf(rows)
}

func onChangeCell(k *Kind) string {
	if k.OnChange || len(k.Nodes) > 0 && !k.MayBeSteady {
		return choiceCell(&k.OnChange)
	}
	return ""
}

// LayoutSheet writes the farms and turbines as the CSV that Import reads.
func (c *Catalog) LayoutSheet() []byte {
	rows := [][]string{{"farm", "farm name", "turbine", "model", "feeder", "neighbours", "hz", "turbine name", "address", "certificate", "power curve", "station"}}
	curves := make([]string, len(c.Models)) // Each goes in its model's first row.
	for i, m := range c.Models {
		curves[i] = curveCell(m.PowerCurve)
	}
	for _, f := range c.Farms {
		for _, t := range f.Turbines {
			hz := ""
			if t.Hz != 0 {
				hz = cell(t.Hz)
			}
			model, station := c.Models[t.Model].Name, ""
			if t.Station {
				model, station = "", model
			}
			feeder := ""
			if t.Feeder != 0 {
				feeder = strconv.Itoa(t.Feeder)
			}
			neighbours := strings.ReplaceAll(strings.Trim(fmt.Sprint(t.Neighbours), "[]"), " ", ";")
			rows = append(rows, []string{
				strconv.Itoa(f.ID), f.Name, strconv.Itoa(t.ID), model, feeder, neighbours, hz, t.Name,
				strings.Join(t.Addresses, ";"), strings.Join(t.Certificates, ";"), curves[t.Model], station,
			})
			curves[t.Model] = ""
		}
	}
	return sheetOf(rows)
}

func cell(v float64) string { return strconv.FormatFloat(v, 'f', -1, 64) }

// classCell says that a sensor is an ordinary one, where an empty cell would make it a direction.
func classCell(k *Kind) string {
	if k.Class == Analog && k.LooksLikeDirection() {
		return "analog"
	}
	return string(k.Class)
}

// namesCell ends a single name that holds a comma with a semicolon, so that it stays one.
func namesCell(names []string) string {
	if len(names) == 1 && strings.Contains(names[0], ",") {
		return names[0] + ";"
	}
	return strings.Join(names, ";")
}

func choiceCell(choice *bool) string {
	switch {
	case choice == nil:
		return ""
	case *choice:
		return "yes"
	}
	return "no"
}

func rangeCells(low, high float64) []string {
	if low == 0 && high == 0 {
		return []string{"", ""}
	}
	return []string{cell(low), cell(high)}
}

// sheetOf begins with a byte-order mark, without which Excel garbles °C.
func sheetOf(rows [][]string) []byte {
	b := bytes.NewBufferString("\ufeff")
	_ = csv.NewWriter(b).WriteAll(rows) // A bytes.Buffer does not fail.
	return b.Bytes()
}
