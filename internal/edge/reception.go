package edge

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/windsnap/windsnap/internal/edge/ingest/field"
	"github.com/windsnap/windsnap/internal/edge/keep"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/route"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
)

// listedRefusals is how many different refusals a Reception has at most.
const listedRefusals = 200

// lately is how far back a sensor's samples are looked for: long enough for a gateway that sends every 10 s, and for three samples.
func lately(shape series.Shape) sample.Time {
	return min(max(15*sample.Second, 3*shape.Period), sample.Hour)
}

// reception reports what the farm has lately had from a turbine's gateways.
func (e *Edge) reception(ctx context.Context, turbine int) (*records.Reception, error) {
	done, err := e.takeTurn(ctx)
	if err != nil {
		return nil, err
	}
	defer done()
	table := e.table.Load()
	if table == nil || table.Catalog.Farm(table.Farm).Turbine(turbine) == nil {
		return nil, fmt.Errorf("%w: the farm's catalogue has no turbine %d yet", model.ErrNotFound, turbine)
	}
	out := e.gatherRefusals(ctx, table, turbine)
	out.Connections = slices.DeleteFunc(e.gatherConnections(ctx), func(c records.Connection) bool { return c.Turbine != turbine })
	out.At = sample.Now()
	kindsBy := map[sample.Time][]sample.KindID{}
	for _, kind := range table.Catalog.Kinds {
		back := lately(table.Shape(sample.Group{Turbine: turbine, Kind: kind.ID}))
		kindsBy[back] = append(kindsBy[back], kind.ID)
	}
	for back, kinds := range kindsBy {
		// By arrival too, so that a sensor whose clock is far behind shows.
		now := sample.Now()
		had := e.gatherLatest(ctx, table, log.Query{Turbine: turbine, Kinds: sample.KindsOf(kinds...), Span: sample.Span{From: now - back, To: now + sample.Minute}, Arrived: true})
		out.Away = append(out.Away, had.Away...)
		for _, kind := range kinds {
			out.Sensors = append(out.Sensors, hear(had.Entries, table.Shape(sample.Group{Turbine: turbine, Kind: kind}).Present(), now)...)
		}
	}
	if len(out.Away) == 0 { // One that is away may have later samples.
		out.Stopped = e.stopped(ctx, table, turbine, out.Sensors)
	}
	slices.Sort(out.Away)
	out.Away = slices.Compact(out.Away)
	return out, ctx.Err()
}

// gatherLatest asks all the logs, so that no change which has been moved passes for a sensor's last.
func (e *Edge) gatherLatest(ctx context.Context, table *route.Table, query log.Query) *keep.Gathered {
	had := e.keeper.Gather(ctx, query)
	onChange := slices.DeleteFunc(slices.Collect(query.Kinds.All()), func(kind sample.KindID) bool { return !table.Catalog.Kinds[kind].OnChange })
	had.Entries = e.sources.WithOldVoids(ctx, had.Entries, query, onChange...)
	return had
}

// hear describes each sensor of a group that has a sample in some entries. A report-on-change
// sensor's counts only if it has lately been known to hold, as it isn't after its gateway's death.
func hear(entries []log.Entry, shape series.Shape, now sample.Time) (heard []records.Heard) {
	latest := series.Latest(entries, shape)
	var rates []float64
	var arrivals []sample.Time
	var held []bool
	if shape.OnChange {
		held, _ = series.Held(entries, shape, sample.Span{From: now - lately(shape), To: now})
	} else {
		rates, arrivals = ratesBefore(entries, shape, latest), arrivalsOf(entries, shape, latest)
	}
	for sensor, last := range latest {
		if last.Time == 0 || shape.OnChange && !held[sensor] {
			continue
		}
		h := records.Heard{Kind: shape.Kind, Sensor: sensor, Time: last.Time, Value: last.Value, Quality: last.Quality}
		if !shape.OnChange {
			h.Hz, h.Arrived = rates[sensor], arrivals[sensor]
		}
		heard = append(heard, h)
	}
	return heard
}

// ratesBefore returns each sensor's samples a second, over the time that leads up to its last.
func ratesBefore(entries []log.Entry, shape series.Shape, latest []sample.Point) []float64 {
	var span sample.Span
	for _, last := range latest {
		if last.Time != 0 {
			span = span.Hull(sample.Span{From: last.Time - lately(shape), To: last.Time})
		}
	}
	counts, first := make([]int, shape.Sensors), make([]sample.Time, shape.Sensors)
	for r := range sample.Runs(series.Read(entries, shape, span, false).Runs) {
		for sensor := r.First; sensor < min(shape.Sensors, r.First+r.Sensors); sensor++ {
			recent := r.Clip(sample.Span{From: latest[sensor].Time - lately(shape), To: latest[sensor].Time})
			if recent.Count > 0 {
				counts[sensor] += recent.Count
				first[sensor] = cmp.Or(first[sensor], recent.Time(0))
			}
		}
	}
	rates := make([]float64, shape.Sensors)
	for sensor, count := range counts {
		if length := latest[sensor].Time - first[sensor]; count > 1 && length > 0 {
			rates[sensor] = float64(count-1) / length.Seconds()
		}
	}
	return rates
}

// arrivalsOf returns when each sensor's last sample first came.
func arrivalsOf(entries []log.Entry, shape series.Shape, latest []sample.Point) []sample.Time {
	arrivals := make([]sample.Time, shape.Sensors)
	for i := range entries {
		e := &entries[i]
		mayHaveOne := slices.ContainsFunc(latest, func(last sample.Point) bool { return e.Span.Has(last.Time) })
		if !mayHaveOne {
			continue
		}
		for sensor, own := range series.Latest(entries[i:i+1], shape) {
			if own.Time == latest[sensor].Time {
				arrivals[sensor] = min(cmp.Or(arrivals[sensor], e.Arrived), e.Arrived)
			}
		}
	}
	return arrivals
}

func (e *Edge) answerRefusals(_ context.Context, turbine int) ([]records.Refusal, error) {
	parked := slices.DeleteFunc(e.parked.Load().AwaitingBirths(), func(r records.Refusal) bool { return r.Turbine != turbine })
	return append(e.counters.Refusals(turbine), parked...), nil
}

// gatherRefusals adds up what each edge has refused.
func (e *Edge) gatherRefusals(ctx context.Context, table *route.Table, turbine int) *records.Reception {
	edges := table.Edges()
	lists, errs := make([][]records.Refusal, len(edges)), make([]error, len(edges))
	var calls sync.WaitGroup
	for i, edge := range edges {
		calls.Go(func() { lists[i], errs[i] = e.refusals.Call(ctx, edge, turbine) })
	}
	calls.Wait()

	out, sums := &records.Reception{}, map[records.Refused]records.Refusal{}
	for i, list := range lists {
		if errs[i] != nil {
			out.Away = append(out.Away, edges[i])
		}
		for _, r := range list {
			sum := sums[r.Refused]
			if r.Reason == field.AwaitsBirth { // Each edge that knows of those counts them all.
				r.Count = max(0, r.Count-sum.Count)
			}
			r.Count, r.Last = r.Count+sum.Count, max(r.Last, sum.Last)
			sums[r.Refused] = r
		}
	}
	out.Refusals = slices.SortedFunc(maps.Values(sums), func(a, b records.Refusal) int { return cmp.Compare(b.Last, a.Last) })
	out.Refusals = out.Refusals[:min(len(out.Refusals), listedRefusals)]
	return out
}
