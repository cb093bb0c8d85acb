package state

import (
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
)

// undatedKeptFor is how long an Undated that was never resolved is remembered.
const undatedKeptFor = 15 * sample.Minute

// Undated says that a field source's clock may have stepped in a hole, and that it has not been heard live since.
// If it has, the samples from there on will move.
type Undated struct {
	Group sample.Group
	Hole  sample.Span
	// Alerts wait for the backlog's end until Until, and snapshots until HeldUntil. Both are zero if the samples' times have been proved.
	Until, HeldUntil sample.Time `cbor:",omitempty"`
	// Settled is an arrival up to which nothing is in doubt. A new primary dates again from there.
	Settled sample.Time `cbor:",omitempty"`
	// Reached is the farm time that the source had got to before.
	Reached sample.Time `cbor:",omitempty"`
}

// IsMove reports whether samples are being moved. Some are then there twice, so snapshots wait until that is done, however long it takes.
func (u *Undated) IsMove() bool { return u.HeldUntil == sample.Forever }

// Span returns the times that may be wrong.
func (u *Undated) Span() sample.Span { return sample.Span{From: u.Hole.From, To: u.Until} }

// AwaitsDates reports whether a snapshot should wait before it takes a span of a turbine, whose samples may be about to move.
func (s *State) AwaitsDates(turbine int, span sample.Span, now sample.Time) bool {
	return slices.ContainsFunc(s.Undated, func(u Undated) bool {
		return u.Group.Turbine == turbine && span.To > u.Hole.From && now < u.HeldUntil
	})
}

func (a *applier) noteUndated(reported []Undated) {
	a.Undated = slices.DeleteFunc(slices.Clone(a.Undated), func(old Undated) bool {
		isSame := func(u Undated) bool { return u.Group == old.Group && u.Hole == old.Hole }
		isOfAnotherClock := old.Until > a.now+2*sample.Minute // The edges' were ahead.
		hasLapsed := !old.IsMove() && (old.Until < a.now-undatedKeptFor || isOfAnotherClock)
		return hasLapsed || slices.ContainsFunc(reported, isSame)
	})
	for _, u := range reported {
		if u.Until != 0 {
			a.Undated = append(a.Undated, u)
		}
	}
}
