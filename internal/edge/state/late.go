package state

import (
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
)

// LateLimit is how late input can come and still be judged, if the log has what lies around it.
const LateLimit = 24 * sample.Hour

// Late is a span in which some groups have samples that a task or a cut may have gone without.
type Late struct {
	Index   uint64 // Set by the ledger.
	Turbine int
	Kinds   sample.Kinds
	Span    sample.Span
	// Replaces says that they may lie where others were, and not only in holes.
	Replaces bool `cbor:",omitempty"`
	// Stray says that the groups' source stages may not have them.
	Stray bool `cbor:",omitempty"`
	// Slot, if set, is the only task that must judge the span again. No samples have changed.
	Slot *Slot `cbor:",omitempty"`
}

// Report is what has come late into one edge's log.
type Report struct {
	Edge string
	As   Member
	Late []Late `cbor:",omitempty"`
	// Through is the log's stamp up to which nothing else is late, if no lane has moved since PlacedAt.
	Through  int64
	PlacedAt uint64
}

// LateAfter returns what has been listed since a ledger index.
func (s *State) LateAfter(index uint64) []Late {
	first := len(s.Late)
	for first > 0 && s.Late[first-1].Index > index {
		first--
	}
	return s.Late[first:]
}

func (a *applier) report(r *Report) {
	if a.Config == nil {
		return
	}
	for _, late := range r.Late {
		a.list(late)
		a.reopen(&late)
		if late.Span.From < a.now-LateLimit {
			a.Unjudged, a.UnjudgedAt = &late, a.now
		}
	}
	if a.View.Works(r.Edge, r.As) && r.PlacedAt == a.PlacedAt {
		a.Reported[r.Edge] = r.Through
	}
}

func (a *applier) list(late Late) {
	late.Index = a.Index
	a.Late = append(a.Late, late)
	a.Changes.Late = true
}

// doubt has a task judge one moment again.
func (a *applier) doubt(slot Slot, at sample.Time) {
	a.list(Late{Slot: &slot, Span: sample.Span{From: at - 1, To: at}})
}

// forgetLate drops what every waiver has seen.
func (a *applier) forgetLate() {
	if len(a.Late) == 0 {
		return
	}
	seen := a.Index
	for _, edge := range a.View.With(Live) {
		seen = min(seen, a.Usual[edge].Seen)
	}
	for _, waiver := range a.Waivers {
		seen = min(seen, waiver.Seen)
	}
	a.Late = slices.Clone(a.LateAfter(seen))
}
