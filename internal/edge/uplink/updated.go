package uplink

import (
	"slices"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// update is what must cross before an outdated alert can have a complete record.
type update struct {
	edition uint64
	left    []owedSpan
	isDone  bool
}

type owedSpan struct {
	group sample.Group
	span  sample.Span
}

// setOutdated follows setCuts, whose cuts must be no older than the alerts.
func (s *scheduler) setOutdated(alerts map[records.AlertID]state.Outdated, groups func(*plan.Part) []sample.Group) {
	old := s.updates
	s.updates = make(map[records.AlertID]*update, len(alerts))
	for id, outdated := range alerts {
		u := old[id]
		if u == nil || u.edition != outdated.Edition {
			u = &update{edition: outdated.Edition, left: s.owed(outdated.Parts, groups)}
		}
		s.updates[id] = u
	}
}

func (s *scheduler) owed(parts []plan.Part, groups func(*plan.Part) []sample.Group) (list []owedSpan) {
	for _, part := range parts {
		for _, g := range groups(&part) {
			var spans sample.Spans
			for _, j := range s.again[g] {
				spans = spans.Add(j.Span.Clip(part.Span))
			}
			for _, span := range spans {
				list = append(list, owedSpan{g, span})
			}
		}
	}
	return list
}

// updated returns the outdated alerts that have nothing left to wait for, each of them once.
func (s *scheduler) updated() (done []state.Updated) {
	for id, u := range s.updates {
		for len(u.left) > 0 && s.hasAnswered(u.left[0]) {
			u.left = u.left[1:]
		}
		if len(u.left) == 0 && !u.isDone {
			u.isDone, done = true, append(done, state.Updated{Alert: id, Edition: u.edition})
		}
	}
	return done
}

// hasAnswered reports whether headquarters has a span's late samples, or knows that it lacks them.
// A gap takes nothing from what it has, so one whose samples the farm has yet to read is no answer there.
func (s *scheduler) hasAnswered(late owedSpan) bool {
	sh := s.group(late.group)
	isUnread := func(gap records.Gap) bool {
		return !gap.Doubted && !gap.Reason.IsSilence() && len(sh.doubted.Clip(gap.Span.Clip(late.span))) > 0
	}
	isOnItsWay := func(sent sentPiece) bool { return !sent.span.Clip(late.span).Empty() }
	return len(sh.saved.Holes(late.span).Minus(sh.open)) == 0 && !slices.ContainsFunc(sh.told, isUnread) && !slices.ContainsFunc(sh.unanswered, isOnItsWay)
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
