package assemble

import (
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Sheet is what a record must say of one part of a scope. Alerts whose parts differ only in
// their spans can share one that was made for the hull of those spans.
type Sheet struct {
	Holes      []Hole        `cbor:",omitempty"`
	Clocks     []Clock       `cbor:",omitempty"`
	Caveats    []Caveat      `cbor:",omitempty"`
	Replaced   []Replacement `cbor:",omitempty"`
	Unnumbered []Kinds       `cbor:",omitempty"` // The groups whose samples came with no sequence numbers.
	LooseEnded []Kinds       `cbor:",omitempty"` // Those whose irregular times leave room for a lost first or last sample.
	// ByRate says that a missing span takes no number from those groups unless a sample was due in it.
	// Sheets from before 0.3.0 lack it, and their revisions keep their numbers.
	ByRate bool `cbor:",omitempty"`
}

// Kinds is some of one turbine's groups.
type Kinds struct {
	Farm, Turbine int
	Kinds         []sample.KindID
}

// addKind adds a group to a list that has each turbine once.
func addKind(list []Kinds, place Place) []Kinds {
	for i := len(list) - 1; i >= 0; i-- {
		if k := &list[i]; k.Farm == place.Farm && k.Turbine == place.Turbine {
			if !slices.Contains(k.Kinds, place.Kind) {
				k.Kinds = append(k.Kinds, place.Kind)
			}
			return list
		}
	}
	return append(list, Kinds{place.Farm, place.Turbine, []sample.KindID{place.Kind}})
}

// HasRemarks reports whether the sheet says anything of a window that lacks nothing.
func (s *Sheet) HasRemarks() bool {
	return len(s.Clocks)+len(s.Caveats)+len(s.Replaced)+len(s.Unnumbered)+len(s.LooseEnded) > 0
}

// Fills reports whether the sheet was made with every sample of a span.
func (s *Sheet) Fills(span sample.Span) bool {
	return !slices.ContainsFunc(s.Holes, func(h Hole) bool { return h.Unfilled && h.Test.Spoils(span) })
}

// Choice says which of a group's pieces the sheet was made from.
func (s *Sheet) Choice(place Place) (c Choice) {
	for i := range s.Holes {
		if h := &s.Holes[i]; h.Unfilled && h.Place() == place {
			c.Unfilled = c.Unfilled.Add(h.Span)
		}
	}
	for _, r := range s.Replaced {
		if r.Place == place {
			c.Replaced = append(c.Replaced, r)
		}
	}
	return c
}

// Clock is a span in which an offset was added to the times of some of a turbine's sensors.
type Clock struct {
	Farm, Turbine int
	Offset        sample.Time // Farm time minus source time.
	Span          sample.Span
	Sensors       []Sensors `cbor:",omitempty"` // Release 0.1.0 listed none: its offsets were for whole turbines.
}

// Sensors is adjacent sensors of one kind, counted from 0.
type Sensors struct {
	_            struct{} `cbor:",toarray"`
	Kind         sample.KindID
	First, Count int
}

// nudge is more than a farm ever moves a sample to keep it apart from others that share its time.
// Offsets that differ by less are those of one clock.
const nudge = sample.Millisecond

// sameClock never takes an offset that a record shows for one that it doesn't, since the lesser stands for both.
func sameClock(a, b sample.Time) bool {
	isNone := func(d sample.Time) bool { return max(d, -d) < nudge }
	return isNone(a-b) && isNone(a) == isNone(b)
}

// addClock joins c to an entry with the same turbine and offset, or appends it.
func addClock(clocks []Clock, c Clock) []Clock {
	for i := len(clocks) - 1; i >= 0; i-- {
		old := &clocks[i]
		if old.Farm != c.Farm || old.Turbine != c.Turbine || !sameClock(old.Offset, c.Offset) {
			continue
		}
		old.Span, old.Offset = old.Span.Hull(c.Span), min(old.Offset, c.Offset)
		for _, sensors := range c.Sensors {
			old.Sensors = addSensors(old.Sensors, sensors)
		}
		return clocks
	}
	c.Sensors = slices.Clone(c.Sensors)
	return append(clocks, c)
}

// addSensors joins s to an entry that it touches, or appends it.
func addSensors(list []Sensors, s Sensors) []Sensors {
	for i := len(list) - 1; i >= 0; i-- {
		old := &list[i]
		if old.Kind == s.Kind && s.First <= old.First+old.Count && old.First <= s.First+s.Count {
			end := max(old.First+old.Count, s.First+s.Count)
			old.First = min(old.First, s.First)
			old.Count = end - old.First
			return list
		}
	}
	return append(list, s)
}

// Explain gives the true reason why a farm has not yet sent something.
type Explain func(farm int) (records.Reason, string)

// Explain replaces the reason of every span that has not arrived.
func (s *Sheet) Explain(explain Explain) {
	var farm int
	var reason records.Reason
	var detail string
	for i := range s.Holes {
		if h := &s.Holes[i]; h.Reason == NotArrived {
			if farm != h.Farm {
				farm = h.Farm
				reason, detail = explain(farm)
			}
			h.Reason, h.Detail = reason, detail
		}
	}
}
