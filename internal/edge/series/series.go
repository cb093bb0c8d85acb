// Package series reads one group's samples out of log entries.
//
// What it gives depends only on the set of entries: not on their order, on repeats, or on a clock.
// So every edge that has the same entries serves the same samples, and a late entry only adds to the set.
// It puts samples in order, drops resends, finds holes, and restates report-on-change values.
// It also owns the format of Field sections, which package field writes through AppendReadings.
package series

import (
	"cmp"
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Shape is what the catalogue says of a group.
type Shape struct {
	Kind     sample.KindID
	Sensors  int         // With those that are retired.
	Period   sample.Time // Between a sensor's samples, at the turbine's declared rate.
	OnChange bool
	Rewired  Rewirings
	Members  Memberships
	Marks    Marks
	// all is Members, in a shape that has only the sensors of one time.
	all Memberships
}

// Stretch is all that the farm has of a group in a span.
type Stretch struct {
	Span sample.Span
	// Runs has each sensor's samples in rising time, none twice.
	Runs  []byte
	Holes []Hole
	// Silences say which field sensors lack samples in the holes. Only the source stage needs them.
	Silences []Silence `cbor:"-"`
	// Rounded is around the seconds to which a sensor's times are rounded. Samples may be missing there, and leave no hole.
	Rounded sample.Spans `cbor:"-"`
	// Caveats say where times or values can't be taken as they stand. They lie within Span, and are Joined.
	Caveats records.Caveats `cbor:",omitempty"`
	// Emptied is where samples may have been moved away, to their right times.
	Emptied sample.Spans `cbor:",omitempty"`
	// Heard stands in for Runs in tests of silence, if HeardApart is set. It has a row for each
	// time at which a sensor was heard from, with values that mean nothing.
	Heard      []byte
	HeardApart bool
	// Derived is set if the stretch is of a derived channel. Its holes are then there.
	Derived *Derivation `cbor:",omitempty"`
}

// joined makes one of some stretches that follow each other.
func joined(parts []Stretch) Stretch {
	if len(parts) == 1 {
		return parts[0]
	}
	var all Stretch
	var runs, hearings [][]byte
	for _, part := range parts {
		all.Span, all.Holes = all.Span.Hull(part.Span), append(all.Holes, part.Holes...)
		all.Emptied, all.Rounded = all.Emptied.Union(part.Emptied), all.Rounded.Union(part.Rounded)
		all.Silences = append(all.Silences, part.Silences...)
		all.Caveats = append(all.Caveats, part.Caveats...)
		all.HeardApart = all.HeardApart || part.HeardApart
		runs, hearings = append(runs, part.Runs), append(hearings, part.Hearings())
	}
	all.Runs, all.Caveats = slices.Concat(runs...), all.Caveats.Joined()
	if all.HeardApart {
		all.Heard = slices.Concat(hearings...)
	}
	return all
}

// Hearings returns the runs that tests of silence go by.
func (s *Stretch) Hearings() []byte {
	if s.HeardApart {
		return s.Heard
	}
	return s.Runs
}

// Hole is a span in which samples were due, and are missing.
type Hole struct {
	Span   sample.Span
	Reason records.Reason
	Open   bool // They may yet come: the source has not said that it has none.
	// Some says that other sensors of the group have samples in it, or that samples have been moved out of it.
	// Either way it is recorded as it is, in place of what was recorded before.
	Some bool
	// Doubted says that a report-on-change value was called into doubt here, perhaps after rules had gone by it.
	Doubted bool `cbor:",omitempty"`
	// Unheard says that the edges in reach were listening, and heard nothing. It is put down to edges that are away only for want of a leader.
	Unheard bool `cbor:",omitempty"`
	// OfArrivals says that only the times at which samples came may be missing.
	OfArrivals bool `cbor:",omitempty"`
}

// Alike reports whether two holes differ in nothing but their spans.
func (h Hole) Alike(other Hole) bool {
	h.Span = other.Span
	return h == other
}

// mark changes the parts of some holes that lie in some spans.
func mark(holes []Hole, spans sample.Spans, change func(*Hole)) []Hole {
	if len(spans) == 0 {
		return holes
	}
	var marked []Hole
	for _, hole := range holes {
		whole := hole.Span
		for _, hole.Span = range spans.Holes(whole) {
			marked = append(marked, hole)
		}
		change(&hole)
		for _, hole.Span = range spans.Clip(whole) {
			marked = append(marked, hole)
		}
	}
	slices.SortFunc(marked, func(a, b Hole) int { return cmp.Compare(a.Span.From, b.Span.From) })
	return marked
}
