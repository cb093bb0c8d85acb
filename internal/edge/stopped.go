package edge

import (
	"context"
	"slices"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/route"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// mostSearched bounds the samples that are read to find the last ones of stopped sensors.
const mostSearched = 4_000_000

// stopped returns the last sample of each of a turbine's sensors that is not among the heard, if it had one within an hour.
func (e *Edge) stopped(ctx context.Context, table *route.Table, turbine int, heard []records.Heard) (last []records.Heard) {
	isHeard, counts := map[catalog.Sensor]bool{}, map[sample.KindID]int{}
	for _, h := range heard {
		isHeard[catalog.Sensor{Kind: h.Kind, Index: h.Sensor}] = true
		counts[h.Kind]++
	}
	cat := table.Catalog
	kinds := slices.DeleteFunc(slices.Clone(cat.Models[cat.Farm(table.Farm).Turbine(turbine).Model].Kinds), func(id sample.KindID) bool { return counts[id] == cat.Kinds[id].Count })
	if len(kinds) == 0 {
		return nil
	}
	var rate float64
	for _, kind := range kinds {
		rate += table.Rate(sample.Group{Turbine: turbine, Kind: kind})
	}
	now, back := sample.Now(), sample.Time(min(sample.Hour.Seconds(), mostSearched/rate))*sample.Second
	had := e.gatherLatest(ctx, table, log.Query{Turbine: turbine, Kinds: sample.KindsOf(kinds...), Span: sample.Span{From: now - back, To: now}, InTurn: true})
	if len(had.Away) > 0 {
		return nil
	}
	for _, kind := range kinds {
		for sensor, p := range series.Latest(had.Entries, table.Shape(sample.Group{Turbine: turbine, Kind: kind}).Present()) {
			if p.Time != 0 && !isHeard[catalog.Sensor{Kind: kind, Index: sensor}] {
				last = append(last, records.Heard{Kind: kind, Sensor: sensor, Time: p.Time, Value: p.Value, Quality: p.Quality})
			}
		}
	}
	return last
}
