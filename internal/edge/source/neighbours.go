package source

import (
	"sync"

	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// ends is a sensor's first and last sample with no number, and the longest of its steps between them that is no pause.
type ends struct{ first, last, step sample.Time }

func (c *channel) endsOf(runs []byte) []ends {
	sensors := make([]ends, c.shape.Sensors)
	for r := range sample.Runs(runs) {
		for i := r.First; r.Incarnation == sample.Unnumbered && i < min(r.First+r.Sensors, len(sensors)); i++ {
			e := &sensors[i]
			for row := range r.Count {
				t := r.Time(row)
				if e.first == 0 {
					e.first = t
				} else if t-e.last <= c.shape.Period*3/2 {
					e.step = max(e.step, t-e.last)
				}
				e.last = t
			}
		}
	}
	return sensors
}

// neighbourNotes says where sensors have their next samples beyond a span, if their steps within it suggest one more inside.
// Headquarters would take that for lost. It is rare, so the logs are read only then.
func (c *channel) neighbourNotes(span sample.Span, runs []byte, read func(sample.Span) series.Stretch) (notes []records.Gap) {
	if c.shape.OnChange || !sample.HasUnnumbered(runs) {
		return nil
	}
	beyond := func(near sample.Span) func() []ends {
		return sync.OnceValue(func() []ends { return c.endsOf(read(near).Runs) })
	}
	before := beyond(sample.Span{From: span.From - c.shape.Period, To: span.From})
	after := beyond(sample.Span{From: span.To, To: span.To + c.shape.Period})
	for i, e := range c.endsOf(runs) {
		if e.step == 0 {
			e.step = c.shape.Period
		}
		if e.first-span.From > e.step && e.first-span.From < e.step*3/2 && before()[i].last != 0 {
			notes = append(notes, records.NoteOn(i, 1, sample.Span{From: before()[i].last, To: e.first}, records.Neighbours))
		}
		if span.To-e.last >= e.step && span.To-e.last < e.step*3/2 && after()[i].first != 0 {
			notes = append(notes, records.NoteOn(i, 1, sample.Span{From: e.last, To: after()[i].first}, records.Neighbours))
		}
	}
	return notes
}
