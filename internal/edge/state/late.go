package state

import (
	"slices"
	"sort"

	"github.com/windsnap/windsnap/internal/sample"
)

// LateLimit is how long the ledger keeps what has ended, such as a task, in case input comes late.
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
	// Field says that some strays have no numbers. Only their own edge needs that.
	Field bool `cbor:"-"`
	// Slot, if set, is the only task that must judge the span again. No samples have changed.
	Slot *Slot `cbor:",omitempty"`
	// Deaf says the same of every task that tests for silence.
	Deaf bool `cbor:",omitempty"`
	// Lost says that headquarters has samples here which the farm no longer has. They never reached a second disk.
	Lost bool `cbor:",omitempty"`
	// Spares says which tasks that have passed the span need not judge it again. The ledger only passes that on.
	Spares Spares `cbor:",omitzero"`
}

// Spares is what a source stage knows of some late samples.
type Spares struct {
	// ParkedBy, if set, is the boot of an edge whose parked frontier had not passed them. Tasks that waited with that get them in order.
	ParkedBy uint64 `cbor:"1,keyasint,omitempty"`
	// Silence says that they are heard on arrival, which no test of silence had passed.
	Silence bool `cbor:"2,keyasint,omitempty"`
}

// Report is what has come late into one edge's log.
type Report struct {
	Edge string
	As   Member
	Late []Late `cbor:",omitempty"`
	// Undated is what has changed of that since its last report.
	Undated []Undated `cbor:",omitempty"`
	Lagging []Lagging `cbor:",omitempty"`
	// Delays is all that its lanes have now. LateChanges is from the times to the arrivals of changes whose clocks nothing shows.
	Delays      []Delay     `cbor:",omitempty"`
	LateChanges []Ambiguous `cbor:",omitempty"`
	// Lags is what its lanes of the LaggedTurbines have now, steady or not.
	Lags []Delay `cbor:",omitempty"`
	// LateRuns is those of its lanes that have begun or ended.
	LateRuns []LateRun `cbor:",omitempty"`
	// Heard is when its diary shows that the farm listened, though the ledger stood still.
	Heard sample.Spans `cbor:",omitempty"`
	// Born is when its log was begun.
	Born sample.Time `cbor:",omitempty"`
	// Through is when the audit began. It and Audited hold if no lane has moved since PlacedAt.
	Through  sample.Time `cbor:",omitempty"`
	Audited  Audited
	PlacedAt uint64
}

// Audited is two stamps of an edge's log, up to which it has reported all that is late.
type Audited struct {
	_ struct{} `cbor:",toarray"`
	// Own is for the entries that it was the first to log, and All for copies too. Its standbys go by the
	// first. With the second, two edges that hold each other's copies would each wait for the other.
	Own, All int64
}

// LateAfter returns what has been listed since a ledger index.
func (s *State) LateAfter(index uint64) []Late {
	return s.Late[sort.Search(len(s.Late), func(i int) bool { return s.Late[i].Index > index }):]
}

func (a *applier) report(r *Report) {
	a.noteDisk(r)
	a.noteHeard(r)
	a.noteLife(r)
	undated := a.standingDoubts(r)
	a.notePastBacklogs(undated)
	a.noteUndated(undated)
	if a.Config == nil {
		return
	}
	a.followDoubts()
	a.noteLagging(r.Lagging)
	a.noteDelays(r)
	var listed []Late
	for _, late := range r.Late {
		judged := a.judgedOf(late.Span)
		if a.missesSomeRule(&late, judged) {
			a.Unjudged, a.UnjudgedAt = new(late), a.now
		}
		for _, late.Span = range judged {
			a.list(late)
			a.reopen(&late)
			listed = append(listed, late)
		}
	}
	a.outdateCourses(listed)
	if a.View.Works(r.Edge, r.As) && r.PlacedAt == a.PlacedAt {
		a.Audited[r.Edge] = r.Audited
		a.noteThrough(r)
	}
	a.noteStrays(r)
}

// standingDoubts leaves out those of an edge that has yet to hear that it was dropped. What it saw while it was cut off
// is no fault of its sources', whose new primaries watch them, and nobody would end those waits. Its moves stand.
func (a *applier) standingDoubts(r *Report) []Undated {
	if a.logic < Logic6 || r.As.Role != Live || a.View.Works(r.Edge, r.As) {
		return r.Undated
	}
	return slices.DeleteFunc(slices.Clone(r.Undated), func(u Undated) bool { return u.Until != 0 && !u.IsMove() })
}

// noteLost has all that was worked out over a span done again, in the knowledge that the farm has lost it.
func (a *applier) noteLost(late Late) {
	if a.Config != nil {
		a.list(late)
		a.reopen(&late)
		a.outdateCourses([]Late{late})
	}
}

func (a *applier) list(late Late) {
	a.unfoldForLate(&late)
	late.Index = a.Index
	a.Late = append(a.Late, late)
	a.LateAt = a.Index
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
	if unseen := a.LateAfter(seen); len(unseen) < len(a.Late) {
		a.Late = slices.Clone(unseen)
	}
}
