package state

import (
	"slices"

	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// An edge that the view has as down may only be out of reach, and still take samples. This file keeps what shows that it has.

// Last returns when it ended, or else when it began.
func (f *Finding) Last() sample.Time { return max(f.Time, f.Ended) }

// noteApart takes an alert that only headquarters knew of as a sign that the edges which are away were at work.
func (a *applier) noteApart(n *Notice) {
	last := n.Finding.Last()
	if last < a.Started || a.Has(n) {
		return
	}
	for edge, member := range a.View.Edges {
		if member.Role != Down || a.Accounted[edge] >= last {
			continue
		}
		if a.Apart == nil {
			a.Apart = map[string]sample.Span{}
		}
		a.Apart[edge] = a.Apart[edge].Hull(sample.Span{From: max(n.Finding.Time-1, a.Accounted[edge]), To: last})
	}
}

// rejudgeApart has those alerts judged on all that an edge has brought back. If its disk is new, nothing can disprove them.
func (a *applier) rejudgeApart(r *Report) {
	span, wasApart := a.Apart[r.Edge]
	delete(a.Apart, r.Edge)
	if !wasApart || r.Born > span.From {
		return
	}
	for _, id := range a.Order {
		if alert := a.Alerts[id]; span.Has(alert.Time) && alert.Standing != records.Withdrawn && a.Tasks[alert.Slot] != nil {
			a.doubt(alert.Slot, alert.Time)
		}
	}
}

// WasJudgedApart reports whether an alert's start or end at some time may rest on samples that only an edge which is away has had.
func (s *State) WasJudgedApart(at sample.Time) bool {
	for _, span := range s.Apart {
		if span.Has(at) {
			return true
		}
	}
	return false
}

// TakenApart returns when edges that are away may have taken samples: while one is known to have been at work,
// and while two could have acknowledged them.
func (s *State) TakenApart() (spans sample.Spans) {
	isUnexplained := s.HasUnexplainedSigns()
	for edge := range s.View.Edges {
		if span, wasApart := s.Apart[edge]; wasApart && isUnexplained {
			spans = spans.Add(sample.Span{From: s.Accounted[edge], To: plan.Window(span.To).To})
		}
	}
	return spans.Add(sample.Span{From: s.View.PartedFrom(), To: sample.Forever})
}

// MayHaveReadApart returns, for an edge that is down, the turbines to which the others have had no connection at some time since.
// What an edge reads itself has no gateway to send it again.
func (s *State) MayHaveReadApart(edge string) (turbines []int) {
	member := s.View.Edges[edge]
	away := sample.Span{From: max(s.Accounted[edge], member.Since-longAwaited), To: sample.Forever}
	for outage, spans := range s.Outages {
		if member.Role == Down && outage.Cause == NotConnected && spans.Meets(away) {
			turbines = append(turbines, outage.Turbine)
		}
	}
	slices.Sort(turbines)
	return slices.Compact(turbines)
}

// PartedFrom returns since when two edges have been down, or sample.Forever.
func (v *View) PartedFrom() sample.Time {
	first, second := sample.Forever, sample.Forever
	for _, member := range v.Edges {
		if member.Role == Down {
			first, second = min(first, member.Since), min(second, max(first, member.Since))
		}
	}
	return second
}
