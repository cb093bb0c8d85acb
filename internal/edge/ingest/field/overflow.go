package field

import (
	"context"
	"slices"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/lastvalue"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
)

// An OPC UA server whose queue is full drops changes, and sets the overflow bit on the one that follows them.
// So the value is unknown from the change before that one, which may have gone to any edge.

// longestQueue is how long a server keeps changes for a client that is away: Telegraf's session lasts that long.
const longestQueue = 20 * sample.Minute

func overflowed(r series.Reading) bool { return r.Traits&lastvalue.Overflowed != 0 }

// loseOverflows takes a part whose samples have their offsets.
func (w *Write) loseOverflows(ctx context.Context, p *Part, onChange []sample.KindID) {
	query := log.Query{Turbine: p.entry.ID}
	var kinds []sample.KindID
	for _, kind := range onChange {
		for _, r := range p.readings[kind] {
			if overflowed(r) {
				kinds, query.Span = slices.Compact(append(kinds, kind)), query.Span.Hull(instant(r.Farm()))
			}
		}
	}
	if len(kinds) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, lookPatience)
	defer cancel()
	query.Kinds = sample.KindsOf(kinds...)
	own, _ := p.entries(kinds, log.Changes, w.Arrived)
	entries := append(w.in.Sink.Gather(ctx, query), own...)
	for _, kind := range kinds {
		times := series.ChangeTimes(entries, series.Shape{Kind: kind, Sensors: w.index.cat.Kinds[kind].Places(), OnChange: true})
		for _, r := range p.readings[kind] {
			if overflowed(r) && int(r.Sensor) < len(times) {
				p.loseBefore(catalog.Sensor{Kind: kind, Index: int(r.Sensor)}, r.Farm(), times[r.Sensor], w.Came)
			}
		}
	}
}

// loseBefore takes the times of a sensor's changes. The last may be on an edge that didn't answer, so it always loses the last moment too.
func (p *Part) loseBefore(s catalog.Sensor, t sample.Time, changes []sample.Time, came sample.Time) {
	if n, _ := slices.BinarySearch(changes, t); n > 0 {
		p.addNotice(s, series.Lost, min(max(changes[n-1], t-longestQueue), came-1), 0)
	}
	p.addNotice(s, series.Lost, min(t-sample.Millisecond, came-1), 0)
}
