package export

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
)

// A table that passes either limit goes on in a second. A worker holds one in memory,
// and a sheet of Excel has 16,384 columns, of which a stream may take two.
const tableSamples, tableStreams = 8 << 20, 8000

// layOut sorts streams into tables.
func layOut(pic *assemble.Picture, ids []assemble.StreamID) []Table {
	type filling struct {
		index, part int
		samples     float64
	}
	tables, open := []Table{}, map[string]*filling{}
	for _, s := range pic.Streams() {
		if len(ids) == 0 || s.StreamID != ids[0] {
			continue
		}
		ids = ids[1:]
		name, hz := tableOf(pic, s.StreamID)
		f := open[name]
		if f == nil || f.samples >= tableSamples || len(tables[f.index].Streams) == tableStreams {
			table, next := Table{Name: name, Hz: hz}, &filling{index: len(tables), part: 1}
			if f != nil {
				next.part = f.part + 1
				table.Name += fmt.Sprint("-part", next.part)
			}
			f, open[name], tables = next, next, append(tables, table)
		}
		f.samples += s.Span.Len().Seconds() * max(hz, 1/plan.Tick.Seconds())
		tables[f.index].Streams = append(tables[f.index].Streams, describe(pic, s))
	}
	return tables
}

func tableOf(pic *assemble.Picture, id assemble.StreamID) (name string, hz float64) {
	if id.Step > 0 {
		return fmt.Sprintf("farm%d-step%d", id.Farm, id.Step), 0
	}
	name = fmt.Sprintf("farm%d-turbine%d-", id.Farm, id.Key.Turbine)
	if pic.Catalog.Kinds[id.Key.Kind].OnChange {
		return name + "on-change", 0
	}
	hz = pic.Catalog.Hz(pic.Catalog.Farm(id.Farm).Turbine(id.Key.Turbine), id.Key.Kind)
	return name + strconv.FormatFloat(hz, 'f', -1, 64) + "Hz", hz
}

func describe(pic *assemble.Picture, s assemble.Stream) Stream {
	out := Stream{ID: publicID(s.StreamID), Span: publicSpan(s.Span)}
	if s.Key.Sensor > 0 {
		kind := &pic.Catalog.Kinds[s.Key.Kind]
		out.Name, out.Unit = kind.SensorName(s.Key.Sensor-1), kind.Unit
	}
	if s.Step > 0 {
		step, place := &pic.Rule.Plan.Steps[s.Step-1], api.Alert{Key: out.ID.Key}
		if s.Key.Turbine == 0 && s.Key.Feeder == 0 {
			place.Farm = s.Farm
		}
		out.Name, out.Unit = strings.TrimSpace(place.Place()+" "+out.Name)+": "+step.Text, step.Unit
	}
	return out
}
