package state

import (
	"cmp"
	"slices"
	"sort"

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

// doubtsOf returns a turbine's part of State.Doubts.
func doubtsOf(doubts []Doubt, turbine int) []Doubt {
	from := sort.Search(len(doubts), func(i int) bool { return doubts[i].Turbine >= turbine })
	doubts = doubts[from:]
	return doubts[:sort.Search(len(doubts), func(i int) bool { return doubts[i].Turbine > turbine })]
}

func meetsAny(doubts []Doubt, parts []plan.Part) bool {
	return meetsAnyIn(doubts, parts, func(d *Doubt) sample.Kinds { return d.Kinds })
}

// meetsAnyIn goes by some of each doubt's kinds, and looks only at those of the parts' own turbines.
func meetsAnyIn(doubts []Doubt, parts []plan.Part, kindsOf func(*Doubt) sample.Kinds) bool {
	for i := 0; i < len(parts) && len(doubts) > 0; i++ {
		part := &parts[i]
		for _, turbine := range part.Turbines {
			own := doubtsOf(doubts, turbine)
			for j := range own {
				if kinds := kindsOf(&own[j]); kinds != "" && !part.Span.Clip(own[j].Span).Empty() && slices.ContainsFunc(part.Kinds, kinds.Has) {
					return true
				}
			}
		}
	}
	return false
}

// doubtedTimes returns those at which any of some groups is in doubt.
func doubtedTimes(doubts []Doubt, turbines []int, kinds sample.Kinds) (times sample.Spans) {
	for _, turbine := range turbines {
		for _, d := range doubtsOf(doubts, turbine) {
			if d.Kinds.Meets(kinds) && !times.Covers(d.Span) {
				times = times.Add(d.Span)
			}
		}
	}
	return times
}

// isInDoubt takes an alert's parts. One by hand stays in doubt while its backlog passes the present, since a move may follow.
func (a *applier) isInDoubt(alert *Alert, parts []plan.Part) bool {
	if alert.ByHand == nil || alert.InDoubt {
		return meetsAny(a.Doubts, parts)
	}
	return meetsAnyIn(a.Doubts, parts, func(d *Doubt) sample.Kinds { return d.Leapt })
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
		doubts = append(doubts, d)
	}
	slices.SortFunc(doubts, compareDoubts)
	joined := doubts[:0]
	for _, d := range doubts {
		if n := len(joined); n > 0 && compareDoubts(joined[n-1], d) == 0 {
			joined[n-1].Kinds, joined[n-1].Leapt = joined[n-1].Kinds.Or(d.Kinds), joined[n-1].Leapt.Or(d.Leapt)
		} else {
			joined = append(joined, d)
		}
	}
	return joined
}

func compareDoubts(a, b Doubt) int {
	if a.Turbine != b.Turbine {
		return a.Turbine - b.Turbine
	}
	return cmp.Or(cmp.Compare(a.Span.From, b.Span.From), cmp.Compare(a.Span.To, b.Span.To))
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
	all := a.lined()
	a.lineup.doubtsChanged++
	changed := a.lineup.doubtsChanged
	meets := func(part scopePart) bool {
		if part.doubtedAt != changed {
			part.doubted, part.doubtedAt = doubtedTimes(doubts, part.turbines, part.kinds), changed
		}
		return part.doubted.Meets(part.span)
	}
	for i := range all {
		alert, is := all[i].alert, false
		switch {
		case alert.Trial || alert.State == records.Complete:
			all[i].scope = nil
		case alert.ByHand != nil:
			is = a.isInDoubt(alert, partsByHand(alert.ByHand))
		case plan.Window(alert.Time).To > earliest:
			is = slices.ContainsFunc(a.scopeOf(&all[i]), meets)
		}
		if is != alert.InDoubt {
			a.revise(all[i].id, func(alert *Alert) { alert.InDoubt = is })
		}
	}
}
