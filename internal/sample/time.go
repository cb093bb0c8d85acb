// Package sample defines time, spans and the run: the one in-memory, on-wire
// and on-disk form of raw samples. It imports nothing else from windsnap.
package sample

import (
	"iter"
	"math"
	"slices"
	"sort"
	"time"
)

// Time is an instant in nanoseconds since the Unix epoch, or a length of time.
// Unless a name says "source", an instant is in farm time: the source's time
// plus the offset recorded for a clock that is plainly wrong.
type Time int64

// Lengths of time, and an instant later than any other.
const (
	Millisecond Time = 1e6
	Second      Time = 1e9
	Minute           = 60 * Second
	Hour             = 60 * Minute
	Forever     Time = math.MaxInt64 / 2
)

// At converts a clock reading.
func At(t time.Time) Time { return Time(t.UnixNano()) }

// Now reads the machine's clock.
func Now() Time { return At(time.Now()) }

// UTC converts an instant for display.
func (t Time) UTC() time.Time { return time.Unix(0, int64(t)).UTC() }

// Seconds converts a length of time.
func (t Time) Seconds() float64 { return float64(t) / float64(Second) }

// Span is the instants after From, up to and including To.
type Span struct {
	_        struct{} `cbor:",toarray"`
	From, To Time
}

// Empty reports whether the span holds no instant.
func (s Span) Empty() bool { return s.To <= s.From }

// Len is the span's length.
func (s Span) Len() Time { return max(0, s.To-s.From) }

// Has reports whether t lies in the span.
func (s Span) Has(t Time) bool { return s.From < t && t <= s.To }

// Clip returns the part of s that lies in o.
func (s Span) Clip(o Span) Span { return Span{From: max(s.From, o.From), To: min(s.To, o.To)} }

// Hull returns the shortest span that holds both.
func (s Span) Hull(o Span) Span {
	switch {
	case s.Empty():
		return o
	case o.Empty():
		return s
	}
	return Span{From: min(s.From, o.From), To: max(s.To, o.To)}
}

// Spans is a set of instants: sorted spans that are not empty and do not touch.
// No method but Put changes its receiver, so a value may be shared.
type Spans []Span

// after returns the index of the first span that ends after t.
func (set Spans) after(t Time) int {
	return sort.Search(len(set), func(i int) bool { return set[i].To > t })
}

// Add returns the set with s in it.
func (set Spans) Add(s Span) Spans {
	if s.Empty() {
		return set
	}
	lo, hi, joined := set.touching(s)
	return slices.Concat(set[:lo], Spans{joined}, set[hi:])
}

// Put is Add in place, for a set that nothing else shares. A loop over Add costs the square of its spans.
func (set *Spans) Put(s Span) {
	if !s.Empty() {
		lo, hi, joined := set.touching(s)
		*set = slices.Replace(*set, lo, hi, joined)
	}
}

// touching returns the range of the spans that s meets or touches, and all of those as one with s.
func (set Spans) touching(s Span) (lo, hi int, joined Span) {
	lo = set.after(s.From - 1)
	for hi = lo; hi < len(set) && set[hi].From <= s.To; hi++ {
		s = s.Hull(set[hi])
	}
	return lo, hi, s
}

// Union returns the instants in either set.
func (set Spans) Union(o Spans) Spans {
	if len(set) < len(o) {
		set, o = o, set
	}
	if len(o) == 0 {
		return set
	}
	out := make(Spans, 0, len(set)+len(o))
	for _, s := range o {
		_, reached, _ := set.touching(s)
		out, set = append(out, set[:reached]...), set[reached:]
		out.Put(s)
	}
	return slices.Clip(append(out, set...))
}

// Within ranges over the part of the set that lies in s.
func (set Spans) Within(s Span) iter.Seq[Span] {
	return func(yield func(Span) bool) {
		for _, have := range set[set.after(s.From):] {
			if part := have.Clip(s); part.Empty() || !yield(part) {
				return
			}
		}
	}
}

// Clip returns the part of the set that lies in s.
func (set Spans) Clip(s Span) (out Spans) {
	for part := range set.Within(s) {
		out = append(out, part)
	}
	return out
}

// Holes returns the part of s that is not in the set.
func (set Spans) Holes(s Span) Spans { return set.appendHoles(nil, s) }

func (set Spans) appendHoles(out Spans, s Span) Spans {
	for _, have := range set[set.after(s.From):] {
		if have.From >= s.To || s.Empty() {
			break
		}
		if have.From > s.From {
			out = append(out, Span{From: s.From, To: have.From})
		}
		s.From = have.To
	}
	if !s.Empty() {
		out = append(out, s)
	}
	return out
}

// Minus returns the instants of the set that are not in o.
func (set Spans) Minus(o Spans) (out Spans) {
	for _, s := range set {
		out = o.appendHoles(out, s)
	}
	return out
}

// Covers reports whether all of s is in the set.
func (set Spans) Covers(s Span) bool {
	i := set.after(s.From)
	return s.Empty() || i < len(set) && set[i].From <= s.From && s.To <= set[i].To
}

// Meets reports whether any of s is in the set.
func (set Spans) Meets(s Span) bool {
	i := set.after(s.From)
	return i < len(set) && !set[i].Clip(s).Empty()
}

// Len is the total length of the set.
func (set Spans) Len() Time {
	var n Time
	for _, s := range set {
		n += s.Len()
	}
	return n
}
