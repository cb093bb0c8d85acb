package series

import (
	"slices"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
)

// voidOf returns the notice that voids an entry's samples. It has no time, and keeps the id in its other fields.
func voidOf(id log.ID) Reading {
	return Reading{Offset: sample.Time(id.Taker), Value: float64(id.Number), Mode: Void}
}

func (r *Reading) voids() log.ID { return log.ID{Taker: uint64(r.Offset), Number: uint64(r.Value)} }

// addVoid drops the samples of some entries, whether those have been added or are still to be.
func (g *group) addVoid(e *log.Entry) {
	if g.voided == nil {
		g.voided = map[log.ID]bool{}
	}
	g.emptied = g.emptied.Add(e.Span)
	for r := range readingsOf(e, g.shape.Kind) {
		g.voided[r.voids()] = true
	}
	for i := range g.sensors {
		s := &g.sensors[i]
		s.kept = slices.DeleteFunc(slices.Concat(s.kept, s.resends), func(l logged) bool { return g.voided[l.entry] })
		s.resends, s.settled = nil, 0
		s.value.Void(g.voided)
		s.resolve(sample.Span{To: sample.Forever})
		s.settled = len(s.kept)
	}
}

// markEmptied sets Some in the parts of holes where samples may have been before they were voided.
func (g *group) markEmptied(holes []Hole) []Hole {
	return mark(holes, g.emptied, func(h *Hole) { h.Some = true })
}
