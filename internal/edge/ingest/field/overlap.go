package field

import (
	"context"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// A fast clock whose samples come steadily later has been set back if it repeats its times, and sends no newer ones.
// Else it is only delayed, or out of order. Other edges may have taken those samples, so the logs must tell.

// suspectedStep is a pace that may follow a step back, and the offset that its sensor has.
type suspectedStep struct {
	pace
	offset sample.Time
}

// checkSteps sets setBack for each pace that follows a step back, if its next message will make it steady.
func (t *turbine) checkSteps(ctx context.Context, clocks []records.Clock, arrived sample.Time) {
	suspects := t.suspectedSteps(clocks, arrived)
	if len(suspects) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, ledgerPatience)
	defer cancel()
	const farthest = sample.Minute
	var repeated, lately log.Query
	for sensor, s := range suspects {
		from := s.first + s.offset + tolerance
		lately = t.widen(lately, sensor, sample.Span{From: max(s.since, arrived-farthest), To: arrived + tolerance})
		if !s.wentBack {
			repeated = t.widen(repeated, sensor, sample.Span{From: from, To: min(from+farthest, arrived)})
		}
	}
	entries := t.sink.Gather(ctx, lately)
	if repeated.Kinds != "" {
		entries = append(entries, t.sink.Gather(ctx, repeated)...)
	}
	for sensor, s := range suspects {
		before, lead := series.AroundArrival(entries, sensor, s.since)
		t.noteStep(sensor, s.since, s.wentBack || before > s.first+tolerance, lead > s.lead+tolerance)
	}
}

func (t *turbine) widen(q log.Query, sensor records.SensorID, span sample.Span) log.Query {
	kind, _ := sensor.Split()
	return log.Query{Turbine: t.id, Kinds: q.Kinds.Or(sample.KindsOf(kind)), Span: q.Span.Hull(span)}
}

// suspectedSteps returns each such pace once.
func (t *turbine) suspectedSteps(clocks []records.Clock, arrived sample.Time) (suspects map[records.SensorID]suspectedStep) {
	t.mu.Lock()
	defer t.mu.Unlock()
	suspects = map[records.SensorID]suspectedStep{}
	for sensor, seen := range t.clocks.sensors {
		next := seen.pace
		next.messages, next.last = next.messages+1, arrived
		if next.checked || !next.isSteady() {
			continue
		}
		seen.pace.checked = true
		t.clocks.sensors[sensor] = seen
		if offset := offsetAt(clocks, sensor, sample.Forever); max(0, next.lead)+offset < -tolerance {
			suspects[sensor] = suspectedStep{seen.pace, offset}
		}
	}
	return suspects
}

// noteStep takes what the logs say of the pace that began at some time.
func (t *turbine) noteStep(sensor records.SensorID, since sample.Time, wentBack, overtaken bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	seen, ok := t.clocks.sensors[sensor]
	if !ok || seen.pace.since != since {
		return
	}
	seen.pace.setBack = wentBack && !overtaken
	if overtaken {
		seen.pace.messages = 0 // The step may have come since.
	}
	t.clocks.sensors[sensor] = seen
}
