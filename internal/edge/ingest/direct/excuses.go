package direct

import (
	"context"
	"maps"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/ingest/field"
	"github.com/windsnap/windsnap/internal/sample"
)

// What a connection has missed needs no mark if another has read it. But that one may end before it has kept anything,
// and this one's signs of life would then have an old value hold. So the mark is only put off.

// miss is a time in which a connection did not read a sensor.
type miss struct {
	sensor int32
	span   sample.Span
}

// mark writes that a sensor's changes may have been missed.
type mark func(b *batch, sensor int32)

type excuse struct {
	mark  mark
	heard sample.Time // When an edge that has read it last answered.
}

// isExcused reports whether another edge has read what a message misses. The mark is written later if that edge never keeps it.
// A connection's end needs none then, since no signs of life follow it.
func (m *held) isExcused(v *rivals, what miss, mark mark) bool {
	if !v.haveRead(what.sensor, what.span) {
		return false
	}
	if m.excuses == nil {
		m.excuses = map[miss]*excuse{}
	}
	if m.Lacks != NotConnected && m.excuses[what] == nil {
		m.excuses[what] = &excuse{mark, sample.Now()}
	}
	return true
}

// isLossExcused is isExcused for a reading that is Lost.
func (m *held) isLossExcused(v *rivals, loss Reading, span sample.Span) bool {
	return m.isExcused(v, miss{loss.Sensor, span}, func(b *batch, sensor int32) {
		loss.Sensor = sensor
		b.add(loss, field.Live, 0)
	})
}

// checkExcuses drops those that have been made good, and writes the marks of those that nobody stands for any more.
func (r *reader) checkExcuses(ctx context.Context, v *rivals, now sample.Time) {
	for _, m := range r.held {
		var b *batch
		maps.DeleteFunc(m.excuses, func(what miss, e *excuse) bool {
			if _, secured := readBy(slices.Concat(v.fresh, v.older), what.sensor); secured.Covers(what.span) {
				return true
			}
			if read, _ := readBy(v.fresh, what.sensor); read.Covers(what.span) {
				e.heard = now
			}
			if now-e.heard < leastHold {
				return false
			}
			if b == nil {
				b = r.newBatch(ctx, m)
			}
			e.mark(b, what.sensor)
			return true
		})
		if b != nil {
			b.unsettles = true
			r.mu.Lock()
			r.whole = false
			r.mu.Unlock()
			r.await(nil, "", b)
		}
	}
}

// noteSecured finds how far all that this edge has read is on two disks, whoever has written it.
func (r *reader) noteSecured(v *rivals) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, m := range r.held {
		if m.isSecured = m.isSecured || m.kept || v.haveKept(m); !m.isSecured {
			return
		}
		r.secured = m.completes()
	}
}
