package series

import (
	"iter"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
)

// voidOf returns the notice that voids an entry's samples. It has no time, and keeps the id in its other fields.
func voidOf(id log.ID) Reading {
	return Reading{Offset: sample.Time(id.Taker), Value: float64(id.Number), Mode: Void}
}

// voidOfSigns is voidOf for an entry's signs of life. Its time is their end.
func voidOfSigns(e *log.Entry) Reading {
	void := voidOf(e.ID)
	void.Time = e.Span.To
	return void
}

// voidsOf ranges over an entry's voids for a kind, but for those of overtaken samples.
func voidsOf(e *log.Entry, kind sample.KindID) iter.Seq[*Reading] {
	return func(yield func(*Reading) bool) {
		if e.Flags&log.Void == 0 {
			return
		}
		for r := range readingsOf(e, kind) {
			if r.Mode != overtaken && !yield(r) {
				return
			}
		}
	}
}

// vacatedBy returns the span in which a void may open pauses in the signs of life. It is empty if that voids none.
func vacatedBy(e *log.Entry, kind sample.KindID) (span sample.Span) {
	for r := range voidsOf(e, kind) {
		if r.Time != 0 {
			span = span.Hull(sample.Span{From: e.Span.From - AliveGap, To: r.Time + AliveGap})
		}
	}
	return span
}

// Vacated returns where a read of some entries needs the signs of life themselves, since its carries may sum up voided ones.
func Vacated(had []log.Entry, kind sample.KindID) (spans sample.Spans) {
	for i := range had {
		if span := vacatedBy(&had[i], kind); !span.Empty() {
			spans = spans.Add(sample.Span{From: span.From - AliveGap, To: span.To + AliveGap})
		}
	}
	return spans
}

// vacancy is a span of which the carries that end before some time may sum up voided signs.
type vacancy struct {
	span   sample.Span
	before sample.Time
}

// addCarried takes one of a carry's readings.
func (g *group) addCarried(carry *log.Entry, l logged) {
	if l.Mode != lived || carry.ID == (log.ID{}) || len(g.vacancies) == 0 {
		g.addReading(l)
		return
	}
	var vacated sample.Spans
	for _, v := range g.vacancies {
		if carry.Span.To < v.before {
			vacated = vacated.Add(v.span)
		}
	}
	for _, part := range vacated.Holes(sample.Span{From: l.Time, To: l.Farm()}) {
		l.Time, l.Offset = part.From, part.Len()
		g.addReading(l)
	}
}

// voidsFirst puts those before the other entries. A sign of life joins up with its neighbours, and can't be taken out again.
func voidsFirst(list []*log.Entry) []*log.Entry {
	if slices.ContainsFunc(list, func(e *log.Entry) bool { return e.Flags == log.Void|log.Changes }) {
		slices.SortStableFunc(list, func(a, b *log.Entry) int { return int(b.Flags&log.Void) - int(a.Flags&log.Void) })
	}
	return list
}

func (r *Reading) voids() log.ID { return log.ID{Taker: uint64(r.Offset), Number: uint64(r.Value)} }

// addVoid drops the samples of some entries, whether those have been added or are still to be. Of the latter, it drops the signs of life too.
func (g *group) addVoid(e *log.Entry) {
	if g.voided == nil {
		g.voided = map[log.ID]bool{}
	}
	if !isRefutation(e, g.shape.Kind) {
		g.emptied = g.emptied.Add(e.Span)
	}
	g.overtakings.add(e, g.shape.Kind)
	had := len(g.voided)
	for r := range voidsOf(e, g.shape.Kind) {
		if g.voided[r.voids()] = true; r.Mode == Refuted { // That names no entry, and counts as a void all the same.
			g.refutations = append(g.refutations, refutationOf(r))
		}
	}
	if span := vacatedBy(e, g.shape.Kind); !span.Empty() && len(g.voided) > had {
		g.vacancies = append(g.vacancies, vacancy{span, e.Span.To})
	}
	for i := range g.sensors {
		s := &g.sensors[i]
		s.kept = slices.DeleteFunc(slices.Concat(s.kept, s.resends), func(l logged) bool { return g.isVoided(&l) || g.overtakings.takeBack(&l.Reading) })
		for j := range s.kept {
			g.refute(&s.kept[j])
		}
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
