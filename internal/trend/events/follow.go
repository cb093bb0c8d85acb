package events

import "github.com/windsnap/windsnap/internal/sample"

// LookBack is how long a value is remembered while its sensor is not seen. A reader begins that much early, and so finds the same changes wherever it begins.
const LookBack = 24 * sample.Hour

// Change is a sensor's new value, at the time of the first sample that had it.
type Change struct {
	Time       sample.Time
	Value, Was float64
	// IsFirst says that no earlier value is known. Otherwise After is set if a gap lies between the two: it is when Was was last seen.
	IsFirst bool
	After   sample.Time
}

// Gap is a time whose changes may not all be listed. With the sight Good, it has no samples at all.
type Gap struct {
	Span    sample.Span
	Sight   Sight
	Changes int // Those that are LeftOut.
}

// Listener is told what a Follower finds.
type Listener interface {
	Change(Change)
	Gap(Gap)
}

// Follower goes through one sensor's stays, row after row. The zero Follower has had none.
type Follower struct {
	first sample.Time
	last  Stay
	hold  sample.Time
	// value was last seen at some time.
	value float64
	at    sample.Time
}

// Take goes on with a later stay, of a log with some hold.
func (f *Follower) Take(s *Stay, hold sample.Time, tell Listener) {
	if f.first == 0 {
		f.first = s.From
	} else if s.From < f.last.To {
		return
	} else if s.From-f.last.To > max(hold, f.hold) {
		f.End(tell)
		tell.Gap(Gap{Span: sample.Span{From: f.last.To, To: s.From}})
	} else if f.lastUntil(s.From); s.continues(&f.last) {
		f.lastUntil(s.To)
		f.hold = hold
		return
	} else {
		f.End(tell)
	}
	switch {
	case s.Sight == Bad || s.Sight == LeftOut:
	case f.at == 0 || s.From-f.at > LookBack:
		tell.Change(Change{Time: s.From, Value: s.Value, IsFirst: true})
	case s.Value != f.value && f.at == s.From:
		tell.Change(Change{Time: s.From, Value: s.Value, Was: f.value})
	case s.Value != f.value:
		tell.Change(Change{Time: s.From, Value: s.Value, Was: f.value, After: f.at})
	}
	f.last, f.hold = *s, hold
	f.lastUntil(s.To)
}

func (f *Follower) lastUntil(t sample.Time) {
	if f.last.To = t; f.last.Sight != Bad {
		f.value, f.at = f.last.Value, t
	}
}

// End tells of the last stay, if that is a gap.
func (f *Follower) End(tell Listener) {
	if s := &f.last; s.Sight != Good {
		tell.Gap(Gap{Span: sample.Span{From: s.From - 1, To: s.To}, Sight: s.Sight, Changes: int(s.Changes)})
	}
}

// Seen returns the span from its first sample to its last, and the longest time beyond that which would be no gap.
func (f *Follower) Seen() (seen sample.Span, hold sample.Time) {
	if f.first == 0 {
		return sample.Span{}, 0
	}
	return sample.Span{From: f.first - 1, To: f.last.To}, f.hold
}
