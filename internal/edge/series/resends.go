package series

import (
	"cmp"
	"slices"
	"sync"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
)

// A gateway that goes to another edge resends what was not acknowledged, and the edge that it left may deliver the same when it is back.
// Each of those streams is in order, so the first copies of their samples are too, however the farm interleaves them.
// A feed or a watch that gets only those sees no break, and no fault of the farm's looks like a clock's step.

// leastChanges is how often resent values must change, for no clock that has stepped back to give the same.
const leastChanges = 8

// ResendReach returns the span whose samples show whether an entry's are resends.
func ResendReach(e *log.Entry, shapes []Shape) sample.Span {
	reach := e.Span
	for _, shape := range shapes {
		reach.From = min(reach.From, e.Span.From-min(shape.Period*3/2, sample.Second))
	}
	return reach
}

// FirstCopies is Sifted.WithoutResends for a kind's entries in their order, whose source has been on time after them. That takes the place of the proof.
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
		e, _ = withoutRepeated(e, before, []Shape{shape}, func(sample.KindID, []bool) {})
	case isOfAnotherEdge && e.Span.To <= last.Span.To:
		return nil
	case isOfAnotherEdge:
		e = new(*e)
		e.Span.From = last.Span.To
	}
	return e
}

// withoutRepeated also counts how often the repeated values change. It leaves all of an entry that contradicts another.
// For each of its kinds, it tells which of the others have a sample in its ResendReach that those before them lack.
func withoutRepeated(e *log.Entry, others []*log.Entry, shapes []Shape, tell func(sample.KindID, []bool)) (rest *log.Entry, changes int) {
	s := resendSieves.Get().(*resendSieve)
	defer resendSieves.Put(s)
	s.span, s.changes, s.hasRepeats = sample.Span{}, 0, false
	rest = new(*e)
	rest.Data = nil
	var kinds []sample.KindID
	isPlain, reach := true, ResendReach(e, shapes)
	for kind, section := range e.Sections() {
		i := slices.IndexFunc(shapes, func(shape Shape) bool { return shape.Kind == kind })
		if i < 0 {
			kinds, rest.Data = append(kinds, kind), append(rest.Data, section...)
			continue
		}
		s.gather(others, shapes[i], reach)
		tell(kind, s.isNeeded)
		if isPlain = isPlain && s.sift(section); !isPlain {
			continue
		}
		if slices.Contains(kinds, kind) && len(s.fresh) > 0 || slices.ContainsFunc(s.fresh, func(r Reading) bool { return r.HasTime() }) {
			kinds, rest.Data = append(kinds, kind), log.AppendSection(rest.Data, kind, AppendReadings(nil, s.fresh))
		}
	}
	switch {
	case !isPlain || !s.hasRepeats:
		return e, 0
	case s.span.Empty():
		return nil, s.changes
	}
	rest.Kinds, rest.Span = sample.KindsOf(kinds...), s.span
	return rest, s.changes
}

// resendSieve is that work, a section at a time.
type resendSieve struct {
	// These are of the kind at hand. had has each sensor's samples in order of time, and no copy of one.
	had          [][]earlierSample
	fresh        []Reading
	isNeeded     []bool
	inOrder      []int // The others that count, by their starts.
	mayBeRounded bool  // Its values can then return within one time.

	span       sample.Span
	changes    int
	hasRepeats bool
}

var resendSieves = sync.Pool{New: func() any { return new(resendSieve) }}

// gather decodes what some entries have of a kind in a span.
func (s *resendSieve) gather(others []*log.Entry, shape Shape, span sample.Span) {
	s.had, s.isNeeded = slices.Grow(s.had[:0], shape.Sensors)[:shape.Sensors], append(s.isNeeded[:0], make([]bool, len(others))...)
	for sensor := range s.had {
		s.had[sensor] = s.had[sensor][:0]
	}
	s.mayBeRounded = shape.Period <= sample.Second/2
	s.inOrder = s.inOrder[:0]
	for of, other := range others {
		if other.Flags == 0 && !other.Span.Clip(span).Empty() {
			s.inOrder = append(s.inOrder, of)
		}
	}
	// In that order nearly every sample is the latest or a copy, which leaves little to sort.
	slices.SortStableFunc(s.inOrder, func(a, b int) int { return cmp.Compare(others[a].Span.From, others[b].Span.From) })
	for _, of := range s.inOrder {
		place, last := 0, -1
		for r := range readingsOf(others[of], shape.Kind) {
			s.mayBeRounded = s.mayBeRounded && (!r.HasTime() || r.MayBeRounded())
			if !r.HasTime() || !span.Has(r.Farm()) || int(r.Sensor) >= shape.Sensors {
				continue
			}
			if int(r.Sensor) != last {
				place, last = len(s.had[r.Sensor]), int(r.Sensor)
			}
			place = s.add(place, r, of)
		}
	}
	for sensor, all := range s.had {
		slices.SortFunc(all, func(a, b earlierSample) int { return cmp.Or(cmp.Compare(a.Time, b.Time), a.of-b.of) })
		had, sameTime := all[:0], 0
		for _, one := range all {
			if sameTime < len(had) && had[sameTime].Time != one.Time {
				sameTime = len(had)
			}
			if !slices.ContainsFunc(had[sameTime:], one.isCopy) {
				had, s.isNeeded[one.of] = append(had, one), true
			}
		}
		s.had[sensor] = had
	}
}

// add appends a sample, unless it finds a copy from some place on. It may miss one among those that are out of order.
func (s *resendSieve) add(from int, r *Reading, of int) (place int) {
	one := earlierSample{*r, of}
	place, same := atTimeOf(s.had[r.Sensor], from, r)
	if i := slices.IndexFunc(same, one.isCopy); i >= 0 {
		same[i].of = min(same[i].of, of)
	} else {
		s.had[r.Sensor] = append(s.had[r.Sensor], one)
	}
	return place
}

// sift reports false if only the whole log can say what a section's samples are.
func (s *resendSieve) sift(section []byte) bool {
	s.fresh = s.fresh[:0]
	for in, i, last := openBody(log.SectionBody(section)), 0, uint16(0); in.next(); last = in.Sensor {
		r := in.Reading
		var had, same []earlierSample
		if r.Sensor != last {
			i = 0
		}
		if int(r.Sensor) < len(s.had) {
			had = s.had[r.Sensor]
		}
		switch i, same = atTimeOf(had, i, &r); {
		case r.Mode == Stalled:
			s.fresh = append(s.fresh, r)
		case !r.HasTime() || r.Offset != 0 || r.Session != 0:
			return false
		case len(same) == 0:
			s.fresh, s.span = append(s.fresh, r), s.span.Hull(sample.Span{From: r.Time - 1, To: r.Time})
		case s.mayBeRounded || len(same) > 1 || !same[0].isCopy(earlierSample{Reading: r}):
			return false
		default:
			if s.hasRepeats = true; i > 0 && had[i-1].Value != r.Value {
				s.changes++
			}
		}
	}
	return true
}

// isCopy allows for a birth or a twin's other leg, which may bring the same sample.
func (s earlierSample) isCopy(other earlierSample) bool {
	s.Mode, s.Catalog = other.Mode, other.Catalog
	return isSameSample(s.Reading, other.Reading)
}
