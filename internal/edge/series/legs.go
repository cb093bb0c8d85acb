package series

import (
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
)

// A twin gateway sends everything to two edges. Each of its two streams is a leg, which its source names, so that it outlasts
// connections and edges. Where a sensor has several samples of one time, a value's return on one leg looks just like the other
// leg's copy. So a sample says which leg brought it. Each leg's resends are found as a lone gateway's are, among its own
// samples, and the rest are laid along those that are kept. What is served holds all of each leg's, in its order.

// Leg names one. Zero is none.
type Leg uint32

const (
	// isLeg tells a Leg from a version, in Reading.Catalog.
	isLeg = 1 << 31
	// unsettledLeg is set while a leg may be another under a new name.
	unsettledLeg = 1 << 30
	// laggingLeg is set on a sample that the other leg had brought to its primary, and that is logged all the same.
	laggingLeg = 1 << 29
	legFlags   = unsettledLeg | laggingLeg
)

// LegOf takes a hash of a leg's name.
func LegOf(hash uint32) Leg { return Leg(hash&^legFlags | isLeg) }

// AsNew returns the leg for the first samples under a name. Another may have begun their time, so they follow all that it has.
func (l Leg) AsNew() Leg { return l | unsettledLeg }

// SetLeg takes a twin's sample. It does nothing to other readings.
func (r *Reading) SetLeg(l Leg) {
	if r.HasTime() && !r.isWill() {
		r.Catalog = uint32(l)
	}
}

func (r *Reading) leg() Leg {
	if r.Catalog&isLeg == 0 {
		return 0
	}
	return Leg(r.Catalog)
}

func (r *Reading) hasLeg() bool { return r.leg() != 0 }

func (r *Reading) legName() Leg { return r.leg() &^ legFlags }

func (r *Reading) lags() bool { return r.leg()&laggingLeg != 0 }

// catalog returns the version by which an edge read the turbine itself, or zero.
func (r *Reading) catalog() uint32 { return r.Catalog - uint32(r.leg()) }

// MayBeRounded reports whether a periodic sensor's value may return within a reading's time. See hasInEarlierRun.
func (r *Reading) MayBeRounded() bool { return r.Time%sample.Second == 0 }

// tie is how far each leg has come among a sensor's samples of one time.
type tie struct {
	time, offset sample.Time
	legs         map[Leg]*legState
}

type legState struct {
	said   []logged // Without its resends.
	passed int      // How many of those kept lie behind it.
}

func (t *tie) isAt(l *logged) bool { return t != nil && t.time == l.Time && t.offset == l.Offset }

// keptAt returns the samples of a farm time that none is later than.
func (s *sensor) keptAt(farm sample.Time) []logged { return s.kept[countThrough(s.kept, farm-1):] }

// stateOf returns that of a message's leg.
func (s *sensor) stateOf(m message) *legState {
	said, first := m.said, &m.said[0]
	kept := s.keptAt(first.Farm())
	if !s.tie.isAt(first) { // No leg has had more than the first of them.
		s.tie = &tie{first.Time, first.Offset, map[Leg]*legState{}}
		if len(kept) > 0 && kept[0].hasLeg() {
			s.tie.legs[kept[0].legName()] = &legState{[]logged{kept[0]}, 1}
		}
	}
	p := s.tie.legs[first.legName()]
	if p == nil {
		p = new(legState)
		if s.tie.legs[first.legName()] = p; hasNewName(*first) && !m.isNoSequel {
			p.said, p.passed = slices.Clone(said[:overlap(kept, said)]), len(kept)
		}
	}
	return p
}

// newOnLeg moves a leg past what a message says of one time, and returns the end of that which no leg has brought before.
func (s *sensor) newOnLeg(m message) (fresh []logged, p *legState) {
	p = s.stateOf(m)
	fresh = m.after(p.said)
	p.said = append(p.said, fresh...)
	for kept := s.keptAt(m.said[0].Farm()); len(fresh) > 0 && p.passed < len(kept); p.passed++ {
		if repeats(kept[p.passed], fresh[0]) {
			fresh = fresh[1:]
		}
	}
	return fresh, p
}

// lacksTie reports whether some samples that follow the settled ones need the legs' progress to be worked out again.
func (s *sensor) lacksTie(added []logged) bool {
	last := &s.kept[s.settled-1]
	return !s.tie.isAt(last) && slices.ContainsFunc(added, func(l logged) bool { return l.hasLeg() && l.Farm() == last.Farm() })
}

// stepsOfLegs returns the resends in a span without which the legs' progress could not be worked out again.
func (s *sensor) stepsOfLegs(span sample.Span) (steps []logged) {
	resends := s.resends[countThrough(s.resends, span.From):countThrough(s.resends, span.To)]
	kept, last := s.kept[countThrough(s.kept, span.From):], map[Leg]logged{}
	for _, l := range resends {
		if !l.hasLeg() {
			continue
		}
		for ; len(kept) > 0 && byTime(kept[0], l) < 0; kept = kept[1:] {
			last[kept[0].legName()] = kept[0]
		}
		if before, ok := last[l.legName()]; !ok || !repeats(before, l) {
			steps = append(steps, l)
		}
		last[l.legName()] = l
	}
	return steps
}

// isOvertakenCopy reports whether a resend is from a leg that lagged: the other had already said something else of its time.
func (s *sensor) isOvertakenCopy(l logged) bool {
	if !l.hasLeg() {
		return false
	}
	next, _ := slices.BinarySearchFunc(s.kept, l, byTime)
	return next > 0 && s.kept[next-1].legName() != l.legName() && !repeats(s.kept[next-1], l)
}
