// Package events defines a turbine's event log: what each code, state and switch said in ten minutes.
//
// A Log is part of its group's row of trends, and so is made again, copied, kept and deleted with that.
// It lists no changes, only the times in which each value was seen, and needs no other row to be true.
// Changes and gaps follow from those when they are read (follow.go).
//
// It does no I/O and reads no clock.
package events

import (
	"cmp"
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
)

// The cap on a sensor that chatters. In each minute, it lists its first MostChanges and its last. Between those it lists
// values that are new to that minute, as far as mostStays has room, and counts the rest.
const (
	MostChanges = 20
	mostStays   = 3*MostChanges + 1
)

// Sight says how well a sensor was seen.
type Sight uint8

// The sights.
const (
	Good    Sight = iota
	Unsure        // Its last report may have been out of date.
	Bad           // Its samples were bad or uncertain, and the stay has no value.
	LeftOut       // It chattered. The value is the last good one.
)

// Stay is a time in which a sensor said the same. It ends at its last sample or, if no gap follows, as the next begins.
type Stay struct {
	From, To sample.Time
	Value    float64
	Changes  uint32 // Those that are LeftOut, with the one that began it.
	Sight    Sight
}

func (s *Stay) continues(earlier *Stay) bool {
	return s.Sight == earlier.Sight && s.Value == earlier.Value && s.Sight != LeftOut
}

// Track is one sensor's stays, in order.
type Track []Stay

// Log is the tracks of one group's sensors.
type Log struct {
	// Hold is the longest time between two samples that is no gap.
	Hold   sample.Time
	Tracks []Track
}

// NewLog returns an empty one.
func NewLog(hold sample.Time, sensors int) Log { return Log{hold, make([]Track, sensors)} }

// Clone returns a copy that shares no memory.
func (l Log) Clone() Log {
	l.Tracks = slices.Clone(l.Tracks)
	for i, t := range l.Tracks {
		l.Tracks[i] = slices.Clone(t)
	}
	return l
}

// Stays counts them.
func (l *Log) Stays() (n int) {
	for _, t := range l.Tracks {
		n += len(t)
	}
	return n
}

// Note takes a sample, unless the sensor has had one as late.
func (l *Log) Note(sensor int, at sample.Time, value float64, sight Sight) {
	t := l.Tracks[sensor]
	if len(t) > 0 && at <= t[len(t)-1].To {
		return
	}
	if sight == Bad {
		value = 0
	}
	if longer := t.push(Stay{From: at, To: at, Value: value, Sight: sight}, l.Hold); len(longer) > len(t) {
		l.Tracks[sensor] = longer.capped()
	}
}

// push adds a later stay.
func (t Track) push(s Stay, hold sample.Time) Track {
	if n := len(t); n > 0 && s.From-t[n-1].To <= hold {
		if t[n-1].To = s.From; s.continues(&t[n-1]) {
			t[n-1].To = s.To
			return t
		}
	}
	return append(t, s)
}

// capped leaves out the stay that the last has ended, if that is beyond the cap.
func (t Track) capped() Track {
	at := len(t) - 2
	if at <= MostChanges || t[at].To != t[at+1].From {
		return t
	}
	minute := t[at+1].From - t[at+1].From%sample.Minute
	first, _ := slices.BinarySearchFunc(t, minute, func(s Stay, from sample.Time) int { return cmp.Compare(s.From, from) })
	ended := t[at]
	if at-first <= MostChanges || at-first < mostStays && !slices.ContainsFunc(t[first:at], func(s Stay) bool { return ended.continues(&s) }) {
		return t
	}
	left := Stay{From: ended.From, To: ended.To, Sight: LeftOut}
	for _, s := range slices.Backward(t[:at]) {
		if s.Sight != Bad {
			left.Value = s.Value
			break
		}
	}
	if ended.Sight != Bad && ended.Value != left.Value {
		left.Value, left.Changes = ended.Value, 1
	}
	if before := &t[at-1]; before.Sight == LeftOut && before.To == left.From {
		before.To, before.Value, before.Changes = left.To, left.Value, before.Changes+left.Changes
		return slices.Delete(t, at, at+1)
	}
	t[at] = left
	return t
}

func (l *Log) makeRoomFor(other *Log) {
	l.Hold = max(l.Hold, other.Hold)
	l.Tracks = append(l.Tracks, make([]Track, max(0, len(other.Tracks)-len(l.Tracks)))...)
}

// Extend adds the log of a later time.
func (l *Log) Extend(later *Log) {
	l.makeRoomFor(later)
	for sensor, t := range later.Tracks {
		for _, s := range t {
			l.Tracks[sensor] = l.Tracks[sensor].push(s, l.Hold)
		}
	}
}

// Fill adds what another log of the same time has seen, and this one has not. Where both have seen a sensor, yields says whether the other counts.
func (l *Log) Fill(other *Log, yields func(sensor int) bool) {
	l.makeRoomFor(other)
	for sensor, t := range other.Tracks {
		own := l.Tracks[sensor]
		if yields(sensor) {
			own, t = t, own
		}
		l.Tracks[sensor] = own.filled(t, l.Hold)
	}
}

func (t Track) filled(other Track, hold sample.Time) (whole Track) {
	var seen sample.Spans
	for _, s := range t {
		seen = seen.Add(sample.Span{From: s.From - 1, To: s.To})
	}
	all := slices.Clone(t)
	for _, s := range other {
		for _, hole := range seen.Holes(sample.Span{From: s.From - 1, To: s.To}) {
			part := s
			part.From, part.To = hole.From+1, hole.To
			// A part that begins late must go on from the same value, since nothing changed at that instant. And a count can't be divided.
			leadsIn := func(own Stay) bool { return own.To == hole.From && part.continues(&own) }
			if (part.From == s.From || slices.ContainsFunc(t, leadsIn)) && (s.Sight != LeftOut || part.To >= s.To-1) {
				all = append(all, part)
			}
		}
	}
	slices.SortStableFunc(all, func(a, b Stay) int { return cmp.Compare(a.From, b.From) })
	for _, s := range all {
		whole = whole.push(s, hold)
	}
	return whole
}
