package assemble

import (
	"github.com/windsnap/windsnap/internal/rule/stage"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// unchecked stands in for Derive in a record that could not wait for it. It lists all of every step as missing.
// A rule without steps only has its value checked, so that moment is listed.
func unchecked(scope *Scope) *Derived {
	a, cond := scope.Alert, &scope.Rule.Plan.Condition
	missing := Missing{Streams: 1, Reason: NotChecked, Detail: Words(NotChecked), Open: true}
	if len(cond.LiveSteps()) == 0 {
		missing.StreamID, missing.Span = StreamID{a.Farm, 0, a.Key}, sample.Span{From: a.Time, To: a.Time}
		return &Derived{Missing: []Missing{missing}}
	}
	var out Derived
	nothing := func(sample.Group) []byte { return nil }
	for step, streams := range stage.Recompute(cond, scope.Catalog, a.Farm, a.Key, scope.Window, a.DataFrom, nothing, nil) {
		missing.Span = stage.Span(cond, step, scope.Window)
		missing.Span.From = max(missing.Span.From, a.DataFrom)
		for _, s := range streams {
			missing.StreamID = StreamID{a.Farm, step + 1, s.Key}
			out.Streams = append(out.Streams, DerivedStream{Stream: Stream{missing.StreamID, missing.Span, true}})
			out.Missing = append(out.Missing, missing)
		}
	}
	return &out
}

const uncomparedWords = "The farm may have samples of this time that came late. It has not yet compared its logs with what headquarters has."

// uncompared lists each group that has samples from before the request. None is known to be missing, so the span is empty.
func (p *Picture) uncompared() (list []Missing) {
	for _, g := range p.groups {
		if !p.choices[g.Place].Unfilled.Covers(g.Span) {
			span := sample.Span{From: g.Span.To, To: g.Span.To}
			list = append(list, Missing{sensorID(g.Place, 0), p.Catalog.Kinds[g.Kind].Count, span, NotChecked, uncomparedWords, true, 0})
		}
	}
	return list
}

const inDoubtWords = "Nothing is known to be missing. But the farm has yet to prove the times of a backlog. If its clock was fast, other samples belong here."

// inDoubt lists the groups whose times are unverified, with an empty span. A backlog that has reached the present shows none, so then it lists all.
func (p *Picture) inDoubt() (list []Missing) {
	unverified := map[Place]bool{}
	for _, c := range p.Caveats {
		if c.Timing == records.Unverified {
			unverified[c.Place] = true
		}
	}
	for _, g := range p.groups {
		if unverified[g.Place] || len(unverified) == 0 {
			span := sample.Span{From: g.Span.To, To: g.Span.To}
			list = append(list, Missing{sensorID(g.Place, 0), p.Catalog.Kinds[g.Kind].Count, span, records.NotDated, inDoubtWords, true, 0})
		}
	}
	return list
}
