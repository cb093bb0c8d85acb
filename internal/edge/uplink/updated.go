package uplink

import (
	"slices"
	"sync"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// update is what must cross before an outdated alert can have a complete record.
type update struct {
	edition uint64
	late    *lateSpans
	// It goes through its parts a turbine at a time, and has come to one of the first's. left is what that one still owes.
	parts  []plan.Part
	next   int
	left   []owedSpan
	isDone bool
}

// lateSpans is what the cuts wanted again at one moment. A storm's alerts share it.
type lateSpans struct {
	byTurbine map[int]map[sample.KindID]sample.Spans
	groups    func(*plan.Part) []sample.Group
}

type owedSpan struct {
	group sample.Group
	span  sample.Span
}

// setOutdated follows setCuts, whose cuts must be no older than the alerts.
func (s *scheduler) setOutdated(alerts map[records.AlertID]state.Outdated, groups func(*plan.Part) []sample.Group) {
	old := s.updates
	s.updates = make(map[records.AlertID]*update, len(alerts))
	late := sync.OnceValue(func() *lateSpans { return s.lateSpans(groups) })
	for id, outdated := range alerts {
		u := old[id]
		if u == nil || u.edition != outdated.Edition {
			u = &update{edition: outdated.Edition, late: late(), parts: outdated.Parts}
		}
		s.updates[id] = u
	}
}

func (s *scheduler) lateSpans(groups func(*plan.Part) []sample.Group) *lateSpans {
	late := &lateSpans{byTurbine: map[int]map[sample.KindID]sample.Spans{}, groups: groups}
	for g, jobs := range s.again {
		var spans sample.Spans
		for _, j := range jobs {
			if !spans.Covers(j.Span) {
				spans = spans.Add(j.Span)
			}
		}
		if late.byTurbine[g.Turbine] == nil {
			late.byTurbine[g.Turbine] = map[sample.KindID]sample.Spans{}
		}
		late.byTurbine[g.Turbine][g.Kind] = spans
	}
	return late
}

// updated returns the outdated alerts that have nothing left to wait for, each of them once.
func (s *scheduler) updated() (done []state.Updated) {
	type lateTurbine struct {
		*lateSpans
		turbine int
	}
	known := map[lateTurbine]bool{}
	owes := func(late *lateSpans, turbine int) bool {
		owes, isKnown := known[lateTurbine{late, turbine}]
		if !isKnown {
			owes = s.owesAny(turbine, late.byTurbine[turbine])
			known[lateTurbine{late, turbine}] = owes
		}
		return owes
	}
	for id, u := range s.updates {
		if !u.isDone && s.hasAnsweredAll(u, owes) {
			u.isDone, done = true, append(done, state.Updated{Alert: id, Edition: u.edition})
		}
	}
	return done
}

func (s *scheduler) owesAny(turbine int, late map[sample.KindID]sample.Spans) bool {
	for kind, spans := range late {
		for _, span := range spans {
			if !s.hasAnswered(owedSpan{sample.Group{Turbine: turbine, Kind: kind}, span}) {
				return true
			}
		}
	}
	return false
}

// hasAnsweredAll moves an update on to the first span that is still owed. It passes the turbines that owe nothing to any alert.
func (s *scheduler) hasAnsweredAll(u *update, owes func(*lateSpans, int) bool) bool {
	for {
		switch {
		case len(u.left) > 0:
			if !s.hasAnswered(u.left[0]) {
				return false
			}
			u.left = u.left[1:]
		case len(u.parts) == 0:
			return true
		case u.next == len(u.parts[0].Turbines):
			u.parts, u.next = u.parts[1:], 0
		default:
			if u.next++; owes(u.late, u.parts[0].Turbines[u.next-1]) {
				one := u.parts[0]
				one.Turbines = one.Turbines[u.next-1 : u.next]
				u.left = u.late.within(&one)
			}
		}
	}
}

func (late *lateSpans) within(part *plan.Part) (list []owedSpan) {
	for _, g := range late.groups(part) {
		for _, span := range late.byTurbine[g.Turbine][g.Kind].Clip(part.Span) {
			list = append(list, owedSpan{g, span})
		}
	}
	return list
}

// hasAnswered reports whether headquarters has a span's late samples, or knows that it lacks them.
// A gap takes nothing from what it has, so one whose samples the farm has yet to read is no answer there.
func (s *scheduler) hasAnswered(late owedSpan) bool {
	sh := s.group(late.group)
	isUnread := func(gap records.Gap) bool {
		return !gap.Doubted && !gap.Reason.IsSilence() && len(sh.doubted.Clip(gap.Span.Clip(late.span))) > 0
	}
	return len(sh.saved.Holes(late.span).Minus(sh.open)) == 0 && !slices.ContainsFunc(sh.told, isUnread) && !sh.isOnItsWay(late.span)
}

// tellUpdated needs s.mu held.
func (s *session) tellUpdated() {
	if s.welcomedAt == 0 {
		return
	}
	if done := s.scheduler.updated(); len(done) > 0 {
		s.learnt.Updated = append(s.learnt.Updated, done...)
		chans.Signal(s.learn)
	}
}
