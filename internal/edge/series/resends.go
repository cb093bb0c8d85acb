package series

import (
	"cmp"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
)

// A gateway that goes to another edge resends what was not acknowledged, and the edge that it left may deliver the same when it is back.
// Each of those streams is in order, so the first copies of their samples are too, however the farm interleaves them.
// A feed or a watch that gets only those sees no break, and no fault of the farm's looks like a clock's step.

// leastChanges is how often resent values must change, for no clock that has stepped back to give the same.
const leastChanges = 8

// WithoutResends returns an entry without the samples of some periodic kinds that others have, or nil if nothing else is new.
// It returns the entry itself unless the values prove those to be resends.
func WithoutResends(e *log.Entry, others []*log.Entry, shapes []Shape) *log.Entry {
	if rest, changes := withoutRepeated(e, others, shapes); changes >= leastChanges {
		return rest
	}
	return e
}

// FirstCopies is WithoutResends for a kind's entries in their order, whose source has been on time after them. That takes the place of the proof.
func FirstCopies(entries []*log.Entry, shape Shape) (firsts []*log.Entry) {
	furthest := map[uint32]*log.Entry{} // By the gateway of its signs of life.
	for _, e := range entries {
		if e.Flags == 0 {
			var gateway uint32
			if shape.OnChange {
				gateway = senderOf(e)
			}
			last := cmp.Or(furthest[gateway], e)
			if e.Span.To >= last.Span.To {
				furthest[gateway] = e
			}
			e = after(last, e, firsts, shape)
		}
		if e != nil {
			firsts = append(firsts, e)
		}
	}
	return firsts
}

// after returns what is new in an entry, given the one that has got furthest of those before it.
func after(last, e *log.Entry, before []*log.Entry, shape Shape) *log.Entry {
	isOfAnotherEdge := e.ID.Taker != last.ID.Taker
	switch {
	case e == last, e.Span.From >= last.Span.To:
	case !shape.OnChange && (isOfAnotherEdge || e.Span.From+shape.Period/2 < last.Span.To):
		e, _ = withoutRepeated(e, before, []Shape{shape})
	case isOfAnotherEdge && e.Span.To <= last.Span.To:
		return nil
	case isOfAnotherEdge:
		e = new(*e)
		e.Span.From = last.Span.To
	}
	return e
}

// withoutRepeated also counts how often the repeated values change. It leaves all of an entry that contradicts another.
func withoutRepeated(e *log.Entry, others []*log.Entry, shapes []Shape) (rest *log.Entry, changes int) {
	rest = new(*e)
	rest.Span, rest.Data = sample.Span{}, nil
	var kinds []sample.KindID
	var s resendSieve
	for kind, section := range e.Sections() {
		i := slices.IndexFunc(shapes, func(shape Shape) bool { return shape.Kind == kind })
		if i < 0 {
			kinds, rest.Data = append(kinds, kind), append(rest.Data, section...)
			continue
		}
		if !s.sift(e, section, others, shapes[i]) {
			return e, 0
		}
		if slices.Contains(kinds, kind) && len(s.fresh) > 0 || slices.ContainsFunc(s.fresh, func(r Reading) bool { return r.HasTime() }) {
			kinds, rest.Data = append(kinds, kind), log.AppendSection(rest.Data, kind, AppendReadings(nil, s.fresh))
		}
	}
	switch {
	case !s.hasRepeats:
		return e, 0
	case s.span.Empty():
		return nil, s.changes
	}
	rest.Kinds, rest.Span = sample.KindsOf(kinds...), s.span
	return rest, s.changes
}

// resendSieve is that work, a section at a time.
type resendSieve struct {
	had, fresh []Reading // Of the kind at hand.
	span       sample.Span
	changes    int
	hasRepeats bool
}

func bySensorsTime(a, b Reading) int { return bySensorAndTime(&a, &b) }

// sift reports false if only the whole log can say what a section's samples are.
func (s *resendSieve) sift(e *log.Entry, section []byte, others []*log.Entry, shape Shape) bool {
	near := sample.Span{From: e.Span.From - min(shape.margin(), sample.Second), To: e.Span.To}
	s.had, s.fresh = s.had[:0], s.fresh[:0]
	mayBeRounded := shape.Period <= sample.Second/2 // Its values can then return within one time.
	for _, other := range others {
		if other.Flags != 0 || other.Span.Clip(near).Empty() {
			continue
		}
		for r := range readingsOf(other, shape.Kind) {
			if mayBeRounded = mayBeRounded && (!r.HasTime() || r.MayBeRounded()); r.HasTime() && near.Has(r.Farm()) {
				s.had = append(s.had, *r)
			}
		}
	}
	slices.SortFunc(s.had, bySensorsTime)
	for in := openBody(log.SectionBody(section)); in.next(); {
		r := in.Reading
		i, isRepeat := slices.BinarySearchFunc(s.had, r, bySensorsTime)
		switch {
		case r.Mode == Stalled:
			s.fresh = append(s.fresh, r)
		case !r.HasTime() || r.Offset != 0 || r.Session != 0 || isRepeat && (mayBeRounded || !allSay(s.had[i:], r)):
			return false
		case !isRepeat:
			s.fresh, s.span = append(s.fresh, r), s.span.Hull(sample.Span{From: r.Time - 1, To: r.Time})
		default:
			if s.hasRepeats = true; i > 0 && s.had[i-1].Sensor == r.Sensor && s.had[i-1].Value != r.Value {
				s.changes++
			}
		}
	}
	return true
}

// allSay reports whether the first of some samples, as far as they have another's sensor and time, are copies of that.
func allSay(had []Reading, r Reading) bool {
	for _, one := range had {
		if bySensorsTime(one, r) != 0 {
			break
		}
		if one.Mode, one.Catalog = r.Mode, r.Catalog; !isSameSample(one, r) { // A birth or a twin's other leg may bring it.
			return false
		}
	}
	return true
}
