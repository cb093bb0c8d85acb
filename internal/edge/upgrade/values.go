package upgrade

import (
	"maps"
	"math"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/upgrade/oldstate"
	"github.com/windsnap/windsnap/internal/sample"
)

// Entries that the upgrade makes have these takers, and numbers that follow from their content.
// So copies that different edges make, or one edge twice, are the same entry.
const (
	samplesTaker = iota
	valuesTaker
)

// lastValues returns a Carry entry for each turbine of which the ledger has report-on-change values.
func (l *firstLedger) lastValues() (entries []log.Entry) {
	for _, turbine := range slices.Sorted(maps.Keys(l.Book)) {
		if e := carryOf(turbine, l.Book[turbine]); e.Kinds != "" {
			entries = append(entries, e)
		}
	}
	return entries
}

func carryOf(turbine int, page oldstate.Page) log.Entry {
	at := page.Until - oldstate.PageLead
	readings := map[sample.KindID][]series.Reading{}
	for _, v := range page.Values {
		if v.Time == 0 {
			continue
		}
		at = max(at, v.Time)
		reading := series.Reading{Time: v.Time, Value: math.Float64frombits(v.Bits), Sensor: uint16(v.Sensor), Quality: v.Quality}
		readings[v.Kind] = append(readings[v.Kind], reading)
	}
	carry := log.Entry{
		ID: log.ID{Taker: valuesTaker, Number: uint64(turbine)}, Turbine: turbine, Form: log.Field, Flags: log.Carry,
		Arrived: at, Span: sample.Span{From: at - 1, To: at},
	}
	for _, kind := range slices.Sorted(maps.Keys(readings)) {
		shape := series.Shape{Kind: kind, OnChange: true}
		for _, reading := range readings[kind] {
			shape.Sensors = max(shape.Sensors, int(reading.Sensor)+1)
		}
		// Only a turbine with periodic samples had a page. Its values are not known while it is silent, as during the upgrade.
		said := append(readings[kind], series.Reading{Time: at, Mode: series.Follow})
		changes := carry
		changes.Flags, changes.Kinds = log.Changes, sample.KindsOf(kind)
		changes.Data = log.AppendSection(nil, kind, series.AppendReadings(nil, said))
		carry.Kinds = carry.Kinds.Or(changes.Kinds)
		carry.Data = append(carry.Data, series.Carry([]log.Entry{changes}, shape, at)...)
	}
	return carry
}
