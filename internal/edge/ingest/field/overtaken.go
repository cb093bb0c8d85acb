package field

import (
	"context"
	"iter"
	"slices"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// A change that is dated before the last one may have been held up. But if its gateway is just then sending other periodic
// samples for times that it has already filled, its clock has stepped back, and the change is the later of the two.

// lastSent is what one gateway last sent to this edge, while no clock of its turbine had an offset.
type lastSent struct {
	changes map[records.SensorID]series.Reading // The latest of each sensor.
	// Its last periodic samples were of some kinds, and came up to a time.
	kinds   []sample.KindID
	reached sample.Time
}

// orderChanges gives those that follow a step back the least offset that puts them after the changes before it.
func (t *turbine) orderChanges(ctx context.Context, cat *catalog.Catalog, p *Part) {
	kinds, reached := t.overtaken(cat, p)
	steppedBack := len(kinds) > 0 && len(p.replayed) == 0 && t.sendsTwice(ctx, cat, p.entry, kinds, reached)

	t.mu.Lock()
	defer t.mu.Unlock()
	last := t.lastSentBy(p.gateway)
	for sensor, r := range p.timedChanges(cat) {
		latest := last.changes[sensor]
		switch {
		case r.Time == latest.Time:
			r.Offset = latest.Offset
		case steppedBack && last.mayBeOvertaken(sensor, r):
			r.Offset = latest.Farm() + 1 - r.Time
		}
		if r.Farm() >= latest.Farm() {
			last.changes[sensor] = *r
		}
	}
	last.notePeriodic(cat, p)
}

func (t *turbine) lastSentBy(gateway uint32) *lastSent {
	if t.clocks.lastSent[gateway] == nil {
		t.clocks.lastSent[gateway] = &lastSent{changes: map[records.SensorID]series.Reading{}}
	}
	return t.clocks.lastSent[gateway]
}

// mayBeOvertaken reports whether a change is dated before the latest, and about where the gateway's periodic samples now are.
func (l *lastSent) mayBeOvertaken(sensor records.SensorID, r *series.Reading) bool {
	latest := l.changes[sensor]
	return r.Time < latest.Farm() && r.Time != latest.Time && r.Time > l.reached-series.AliveGap && r.Time < l.reached+longestEntry
}

func (l *lastSent) notePeriodic(cat *catalog.Catalog, p *Part) {
	kinds := l.kinds[:0]
	for kind, readings := range p.readings {
		if n := len(readings); n > 0 && !cat.Kinds[kind].OnChange && readings[n-1].Mode == series.Timed {
			kinds, l.reached = append(kinds, sample.KindID(kind)), readings[n-1].Time
		}
	}
	if len(kinds) > 0 {
		l.kinds = kinds
	}
}

// overtaken returns what the gateway last sent of periodic samples, if one of a part's changes may have been overtaken.
func (t *turbine) overtaken(cat *catalog.Catalog, p *Part) (kinds []sample.KindID, reached sample.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	last := t.lastSentBy(p.gateway)
	for sensor, r := range p.timedChanges(cat) {
		if last.mayBeOvertaken(sensor, r) {
			return slices.Clone(last.kinds), last.reached
		}
	}
	return nil, 0
}

// sendsTwice reports whether the logs have two runs of samples of some kind, just before a time.
func (t *turbine) sendsTwice(ctx context.Context, cat *catalog.Catalog, of *catalog.Turbine, kinds []sample.KindID, reached sample.Time) bool {
	ctx, cancel := context.WithTimeout(ctx, lookPatience)
	defer cancel()
	span := sample.Span{From: reached - 3*tolerance, To: reached + series.NudgeRoom}
	around := sample.Span{From: span.From - tolerance, To: span.To + tolerance}
	entries := t.sink.Gather(ctx, log.Query{Turbine: t.id, Kinds: sample.KindsOf(kinds...), Span: around})
	for _, kind := range kinds {
		hz := cat.Hz(of, kind)
		if hz < slowestSign {
			continue
		}
		shape := series.Shape{Kind: kind, Sensors: cat.Kinds[kind].Count, Period: max(1, sample.Time(float64(sample.Second)/hz))}
		if series.SentTwice(entries, shape, span) {
			return true
		}
	}
	return false
}

// timedChanges ranges over the samples of report-on-change sensors that came with their own times.
func (p *Part) timedChanges(cat *catalog.Catalog) iter.Seq2[records.SensorID, *series.Reading] {
	return func(yield func(records.SensorID, *series.Reading) bool) {
		for kind, readings := range p.readings {
			if len(readings) == 0 || !cat.Kinds[kind].OnChange {
				continue
			}
			for i := range readings {
				if r := &readings[i]; r.HasTime() && !yield(records.SensorOf(sample.KindID(kind), r.Sensor), r) {
					return
				}
			}
		}
	}
}
