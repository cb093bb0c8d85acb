package state

import (
	"cmp"
	"slices"

	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// A backlog's samples may move when its end shows their clock to be fast. A snapshot can't wait long for that, and takes
// them as they are. So its alert is InDoubt meanwhile, and headquarters calls no record of it complete.
// If the times of a source that was on time have leapt, that lasts until the source shows them, however long it takes.
// Any other backlog may be all that will ever come, as when a site uploads some history. Like a slow clock's samples, it is
// then taken by its unverified times: at once by hand, and by an alert after LongestDoubt.

// Doubt is the samples of an Undated backlog: those of some kinds of a turbine, in a span.
type Doubt struct {
	_       struct{} `cbor:",toarray"`
	Turbine int
	Kinds   sample.Kinds
	Span    sample.Span
	Leapt   sample.Kinds // Some of Kinds.
}

func (d *Doubt) meets(part plan.Part) bool {
	return !part.Span.Clip(d.Span).Empty() && slices.Contains(part.Turbines, d.Turbine) && slices.ContainsFunc(part.Kinds, d.Kinds.Has)
}

func meetsAny(doubts []Doubt, parts []plan.Part) bool {
	for i := range doubts {
		if slices.ContainsFunc(parts, doubts[i].meets) {
			return true
		}
	}
	return false
}

// isInDoubt takes an alert's parts. One by hand stays in doubt while its backlog passes the present, since a move may follow.
func (a *applier) isInDoubt(alert *Alert, parts []plan.Part) bool {
	if alert.ByHand == nil || alert.InDoubt {
		return meetsAny(a.Doubts, parts)
	}
	return slices.ContainsFunc(a.Doubts, func(d Doubt) bool {
		d.Kinds = d.Leapt
		return slices.ContainsFunc(parts, d.meets)
	})
}

// Doubted returns the doubts that meet another farm's request, as parts of it.
func Doubted(doubts []Doubt, parts []plan.Part) (met []plan.Part) {
	for i := range doubts {
		if d := &doubts[i]; slices.ContainsFunc(parts, d.meets) {
			met = append(met, plan.Part{Farm: parts[0].Farm, Turbines: []int{d.Turbine}, Kinds: slices.Collect(d.Kinds.All()), Span: d.Span})
		}
	}
	return met
}

// openDoubts returns those that have neither ended nor lapsed, one for each turbine and span.
func (a *applier) openDoubts() (doubts []Doubt) {
	for i := range a.Undated {
		u := &a.Undated[i]
		d := Doubt{Turbine: u.Group.Turbine, Kinds: u.Backlog, Span: sample.Span{From: u.Hole.From, To: sample.Forever}, Leapt: u.Leapt}
		if a.now >= u.Arrived+records.LongestDoubt {
			d.Kinds = u.Leapt
		}
		if d.Kinds == "" {
			continue
		}
		if a.now >= u.Until { // It has stalled, so its end no longer moves with each report.
			d.Span.To = u.Arrived
		}
		if at, found := slices.BinarySearchFunc(doubts, d, compareDoubts); found {
			doubts[at].Kinds, doubts[at].Leapt = doubts[at].Kinds.Or(d.Kinds), doubts[at].Leapt.Or(d.Leapt)
		} else {
			doubts = slices.Insert(doubts, at, d)
		}
	}
	return doubts
}

func compareDoubts(a, b Doubt) int {
	return cmp.Or(a.Turbine-b.Turbine, cmp.Compare(a.Span.From, b.Span.From), cmp.Compare(a.Span.To, b.Span.To))
}

// followDoubts revises the alerts that have come into doubt, or out of it. A record that is complete stays so.
func (a *applier) followDoubts() {
	doubts := a.openDoubts()
	if slices.Equal(doubts, a.Doubts) {
		return
	}
	a.Doubts, a.Changes.Cuts = doubts, a.Changes.Cuts || len(a.Relayed) > 0
	earliest := sample.Forever
	for _, d := range doubts {
		earliest = min(earliest, d.Span.From)
	}
	for _, id := range a.Order {
		alert := a.Alerts[id]
		var parts []plan.Part
		switch {
		case alert.Trial || alert.State == records.Complete:
		case alert.ByHand != nil:
			parts = partsByHand(alert.ByHand)
		case plan.Window(alert.Time).To > earliest:
			parts, _ = a.partsOf(alert, alert.Lead)
		}
		if is := a.isInDoubt(alert, parts); is != alert.InDoubt {
			a.revise(id, func(alert *Alert) { alert.InDoubt = is })
		}
	}
}
