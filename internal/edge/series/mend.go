package series

import (
	"slices"

	"github.com/windsnap/windsnap/internal/edge/dating"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Mend is Correct for one step of an admin's offset. It takes the entries of that step's arrivals, and their voids.
func Mend(m *dating.Mend, entries []log.Entry, shapes []Shape, lineages Lineages, moves sample.Kinds, terms dating.Terms, now sample.Time) *Correction {
	c := newCorrector(entries, lineages, terms, now)
	shapes, moves = lineages.widen(shapes, moves)
	// A gateway may go on repeating a change, whose time is from before the admin's clock begins.
	repeats := records.Clock{Turbine: m.Word.Turbine, From: sample.Forever, Offset: m.Word.Offset, At: now, Spares: true}
	for _, shape := range shapes {
		s := c.read(shape)
		for i, samples := range s.sensors {
			terms.Sensor = records.SensorOf(shape.Kind, uint16(i))
			switch {
			case len(samples) == 0:
			case !shape.OnChange:
				m.Periodic(samples, s.gateway[i], terms)
			case moves.Has(shape.Kind):
				last := m.Changes(samples, s.gateway[i], terms)
				if last != nil && records.LastClock(terms.Clocks, terms.Sensor, sample.Forever).ForAll() {
					repeats.Sensors, repeats.From = append(repeats.Sensors, c.lineages.idsOf(shape.Kind, i)...), min(repeats.From, last.Stamp)
				}
			}
		}
		if moves.Has(shape.Kind) {
			c.dated[shape.Kind] = s
		}
		if !shape.OnChange && s.filing == nil {
			c.move(shape)
		}
	}
	if slices.Sort(repeats.Sensors); len(repeats.Sensors) > 0 {
		c.Clocks = append(c.Clocks, repeats)
	}
	return c.finish(shapes)
}
