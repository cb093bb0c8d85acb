package series

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"sync"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
)

// A twin gateway sends everything to two edges, which need not cut it into the same entries.

// Repeats reports whether an entry has just the samples of another.
func Repeats(e, other *log.Entry) bool {
	return e.Span == other.Span && e.Kinds == other.Kinds && bytes.Equal(e.Data, other.Data)
}

// earlierSample is one of an earlier entry, and that entry's place.
type earlierSample struct {
	Reading
	of int
}

func bySensorAndTime(a, b *Reading) int {
	if a.Sensor != b.Sensor {
		return int(a.Sensor) - int(b.Sensor)
	}
	return cmp.Compare(a.Time, b.Time)
}

func isSameSample(a, b Reading) bool {
	isSameValue := math.Float64bits(a.Value) == math.Float64bits(b.Value)
	a.Value, b.Value, a.Catalog, b.Catalog = 0, 0, a.catalog(), b.catalog()
	return isSameValue && a == b
}

// WithoutRepeats takes out of a periodic entry the samples that some earlier ones have, and says which of those it has gone by.
// The rest is nil if nothing is left. If they differ on any sample, all of the entry is left, since its clock may have stepped back.
// So it is with rounded times.
func WithoutRepeats(e *log.Entry, earlier []*log.Entry) (rest *log.Entry, used []int, differs bool) {
	own := sieves.Get().(*sieve)
	defer sieves.Put(own)
	own.used, own.left, own.data, own.hasNews = nil, own.left[:0], own.data[:0], false
	for kind, section := range e.FieldSections {
		if own.gather(earlier, kind, e.Span); !own.sift(kind, section) {
			return own.markLagging(e, earlier), nil, true
		}
	}
	if own.used == nil {
		return e, nil, false
	}
	var signed sample.Kinds // The same samples have given those the same signs of life.
	for _, of := range own.used {
		signed = signed.Or(earlier[of].Kinds)
	}
	rest = new(*e)
	if rest.Kinds = sample.KindsOf(own.left...); !own.hasNews && rest.Kinds.Within(signed) {
		return nil, own.used, false
	}
	rest.Data = slices.Clone(own.data)
	return rest, own.used, false
}

// HasWholeSeconds reports whether all of an entry's samples have such times.
func HasWholeSeconds(e *log.Entry) bool {
	for _, section := range e.FieldSections {
		for in := openBody(log.SectionBody(section)); in.next(); {
			if in.Mode == Timed && !in.MayBeRounded() {
				return false
			}
		}
	}
	return true
}

// SharesSeconds reports whether a kind's sensors have several samples in each.
func (s Shape) SharesSeconds() bool { return !s.OnChange && sharesSeconds(s.Period) }

// WithLaggingMarked is for an entry that is logged whole, since its times are rounded.
func WithLaggingMarked(e *log.Entry, earlier []*log.Entry) *log.Entry {
	own := sieves.Get().(*sieve)
	defer sieves.Put(own)
	return own.markLagging(e, earlier)
}

// WithCopiesUnheard is WithoutRepeats for an entry that must be logged whole. What that would take out is marked, and shows no life.
func WithCopiesUnheard(e *log.Entry, earlier []*log.Entry) *log.Entry {
	rest, used, _ := WithoutRepeats(e, earlier)
	if used == nil {
		return rest
	}
	marked := new(*e)
	marked.Data = nil
	own := sieves.Get().(*sieve)
	defer sieves.Put(own)
	for kind, section := range e.FieldSections {
		own.gather(earlier, kind, e.Span)
		own.readings = slices.AppendSeq(own.readings[:0], Readings(log.SectionBody(section)))
		readings, next := own.readings, 0
		for i := range readings {
			var same []earlierSample
			switch r := &readings[i]; {
			case r.Mode == Alive && rest == nil:
				r.Guess = IsNew
			case r.Mode == Timed:
				if next, same = atTimeOf(own.had, next, r); len(same) > 0 {
					r.Mode = Last
				}
			}
		}
		marked.Data = log.AppendSection(marked.Data, kind, AppendReadings(nil, readings))
	}
	return marked
}

// sieve is the work on one entry.
type sieve struct {
	had      []earlierSample // Of the kind at hand.
	readings []Reading       // The same, of what is new.
	unsorted []earlierSample // These two are for gather.
	next     []int
	used     []int
	left     []sample.KindID
	data     []byte
	hasNews  bool // More is left than signs of life.
}

var sieves = sync.Pool{New: func() any { return new(sieve) }}

// sift adds what is new in a section. It reports false if that contradicts an earlier sample.
func (s *sieve) sift(kind sample.KindID, section []byte) bool {
	s.readings = s.readings[:0]
	hasRepeats, next := false, 0
	for in := openBody(log.SectionBody(section)); in.next(); {
		var same []earlierSample
		if in.Mode == Timed {
			next, same = atTimeOf(s.had, next, &in.Reading)
		}
		if len(same) == 0 {
			s.readings, s.hasNews = append(s.readings, in.Reading), s.hasNews || in.Mode != Alive && in.Mode != Stalled
			if len(s.had) == 0 && s.hasNews {
				break
			}
			continue
		}
		i, hasOther := placeAmong(same, in.Reading)
		if i < 0 || hasOther && in.MayBeRounded() { // Only its leg shows whether its value has returned.
			return false
		}
		if hasRepeats = true; !slices.Contains(s.used, same[i].of) {
			s.used = append(s.used, same[i].of)
		}
	}
	switch {
	case !hasRepeats:
		s.left, s.data = append(s.left, kind), append(s.data, section...)
	case len(s.readings) > 0:
		s.left, s.data = append(s.left, kind), log.AppendSection(s.data, kind, AppendReadings(nil, s.readings))
	}
	return true
}

// placeAmong returns that of the first of some samples that is a copy of another, or -1, and whether any is not.
func placeAmong(same []earlierSample, r Reading) (place int, hasOther bool) {
	place = -1
	for i := range slices.Backward(same) {
		if isSameSample(same[i].Reading, r) {
			place = i
		} else {
			hasOther = true
		}
	}
	return place, hasOther
}

// markLagging returns an entry whose copies of the other leg's samples say so. They are needed for the count of a rounded second,
// but show no life: a silence begins with the first copy of the last sample.
func (s *sieve) markLagging(e *log.Entry, earlier []*log.Entry) *log.Entry {
	s.data = s.data[:0]
	hasMarks := false
	for kind, section := range e.FieldSections {
		s.gather(earlier, kind, e.Span)
		s.readings = slices.AppendSeq(s.readings[:0], Readings(log.SectionBody(section)))
		marks, next := 0, 0
		for i := range s.readings {
			r := &s.readings[i]
			if r.Mode != Timed || !r.hasLeg() {
				continue
			}
			var same []earlierSample
			if next, same = atTimeOf(s.had, next, r); leadOver(r, same, s.readings[:i]) > 0 {
				r.SetLeg(r.leg() | laggingLeg)
				marks++
			}
		}
		if marks == 0 {
			s.data = append(s.data, section...)
			continue
		}
		s.data, hasMarks = log.AppendSection(s.data, kind, AppendReadings(nil, s.readings)), true
	}
	if hasMarks {
		e = new(*e)
		e.Data = slices.Clone(s.data)
	}
	return e
}

// leadOver returns how many more times the other legs have been the first with a sample than its own has lagged with it.
// It takes the earlier samples of its time, and what its message has before it.
func leadOver(r *Reading, earlier []earlierSample, before []Reading) (lead int) {
	count := func(other *Reading) {
		switch isOwn := other.legName() == r.legName(); {
		case !isSameSample(*other, *r):
		case isOwn && other.lags():
			lead--
		case !isOwn && !other.lags():
			lead++
		}
	}
	for i := range earlier {
		count(&earlier[i].Reading)
	}
	for i := len(before) - 1; i >= 0 && lead > 0 && bySensorAndTime(&before[i], r) == 0; i-- {
		count(&before[i])
	}
	return lead
}

// gather sets had to the samples of a kind in a span that came with times, by sensor and time.
// Each entry's are by sensor, and entries mostly follow each other in time, so it counts them into place.
func (s *sieve) gather(earlier []*log.Entry, kind sample.KindID, span sample.Span) {
	s.unsorted, s.next = s.unsorted[:0], s.next[:0]
	for of, e := range earlier {
		for r := range readingsOf(e, kind) {
			if r.Mode == Timed && span.Has(r.Farm()) {
				s.next = append(s.next, make([]int, max(0, int(r.Sensor)+1-len(s.next)))...)
				s.unsorted = append(s.unsorted, earlierSample{*r, of})
				s.next[r.Sensor]++
			}
		}
	}
	if isInOrder(s.unsorted) {
		s.had, s.unsorted = s.unsorted, s.had
		return
	}
	start := 0
	for sensor, count := range s.next {
		s.next[sensor], start = start, start+count
	}
	s.had = slices.Grow(s.had[:0], start)[:start]
	for i := range s.unsorted {
		next := &s.next[s.unsorted[i].Sensor]
		s.had[*next] = s.unsorted[i]
		*next++
	}
	if !isInOrder(s.had) {
		slices.SortStableFunc(s.had, func(a, b earlierSample) int { return bySensorAndTime(&a.Reading, &b.Reading) })
	}
}

func isInOrder(samples []earlierSample) bool {
	for i := 1; i < len(samples); i++ {
		if bySensorAndTime(&samples[i-1].Reading, &samples[i].Reading) > 0 {
			return false
		}
	}
	return true
}

// atTimeOf returns the place of a sample among others, and those that have its sensor and time. It looks from some place on, as samples come in that order.
func atTimeOf(had []earlierSample, from int, r *Reading) (place int, same []earlierSample) {
	if place = from; place > 0 && bySensorAndTime(&had[place-1].Reading, r) >= 0 {
		place, _ = slices.BinarySearchFunc(had, *r, func(one earlierSample, r Reading) int { return bySensorAndTime(&one.Reading, &r) }) // A pointer would put each sample on the heap.
	}
	for place < len(had) && bySensorAndTime(&had[place].Reading, r) < 0 {
		place++
	}
	end := place
	for end < len(had) && bySensorAndTime(&had[end].Reading, r) == 0 {
		end++
	}
	return place, had[place:end]
}
