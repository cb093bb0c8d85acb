package catalog

import (
	"bytes"
	"encoding/csv"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// SensorSheet writes the kinds in use as the CSV that Import reads.
func (c *Catalog) SensorSheet() []byte {
	rows := [][]string{{"name", "component", "count", "unit", "hz", "min", "max", "kind", "aliases", "tags", "models", "on change", "usual min", "usual max"}}
	inUse := c.InUse()
	uniform := !slices.ContainsFunc(c.Models, func(m Model) bool { return len(m.Kinds) < len(inUse) })
	for _, id := range inUse {
		k := &c.Kinds[id]
		var models []string
		for _, m := range c.Models {
			if !uniform && slices.Contains(m.Kinds, id) {
				models = append(models, m.Name)
			}
		}
		rows = append(rows, slices.Concat(
			[]string{k.Name, k.Component, strconv.Itoa(k.Count), k.Unit, cell(k.Hz)}, rangeCells(k.Min, k.Max),
			[]string{string(k.Class), strings.Join(k.Aliases, ";"), strings.Join(k.Tags, ";"), strings.Join(models, ";"), map[bool]string{true: "yes"}[k.OnChange]},
			rangeCells(k.UsualMin, k.UsualMax)))
	}
	return sheetOf(rows)
}

// LayoutSheet writes the farms and turbines as the CSV that Import reads.
func (c *Catalog) LayoutSheet() []byte {
	rows := [][]string{{"farm", "farm name", "turbine", "model", "feeder", "neighbours", "hz"}}
	for _, f := range c.Farms {
		for _, t := range f.Turbines {
			hz := ""
			if t.Hz != 0 {
				hz = cell(t.Hz)
			}
			neighbours := strings.ReplaceAll(strings.Trim(fmt.Sprint(t.Neighbours), "[]"), " ", ";")
			rows = append(rows, []string{strconv.Itoa(f.ID), f.Name, strconv.Itoa(t.ID), c.Models[t.Model].Name, strconv.Itoa(t.Feeder), neighbours, hz})
		}
	}
	return sheetOf(rows)
}

func cell(v float64) string { return strconv.FormatFloat(v, 'f', -1, 64) }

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
