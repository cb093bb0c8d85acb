package uplink

import (
	"slices"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/edge/cut"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// update is what must cross before an outdated alert can have a complete record.
type update struct {
	state.Updated
	debts  []*debt // Its parts'.
	unpaid int     // Of those.
}

// debt is what one part still owes, of what the cuts wanted again at one moment. Each answer from headquarters
// calls for a look at all of them, so a storm's thousands of alerts share a few.
type debt struct {
	of      plan.Part
	left    []owedSpan
	updates []*update
}

type owedSpan struct {
	group sample.Group
	span  sample.Span
}

// setOutdated follows setCuts, whose cuts must be no older than the alerts.
func (s *scheduler) setOutdated(alerts map[records.AlertID]state.Outdated, groups func(*plan.Part) []sample.Group) {
	old := s.updates
	s.updates = make(map[records.AlertID]*update, len(alerts))
	fresh := map[debtKey][]*debt{}
	for id, outdated := range alerts {
		if u := old[id]; u != nil && u.Edition == outdated.Edition {
			s.updates[id] = u
			continue
		}
		u := &update{Updated: state.Updated{Alert: id, Edition: outdated.Edition}}
		s.updates[id] = u
		if len(outdated.Parts) == 0 {
			outdated.Parts = []plan.Part{{}} // It owes nothing, and must be reported.
		}
		isWide := slices.ContainsFunc(outdated.Parts, func(p plan.Part) bool { return len(p.Turbines) > 1 })
		for _, part := range outdated.Parts {
			if isWide {
				part.Span = widened(part.Span)
			}
			key := keyOf(&part)
			i := slices.IndexFunc(fresh[key], func(d *debt) bool {
				return slices.Equal(d.of.Turbines, part.Turbines) && slices.Equal(d.of.Kinds, part.Kinds)
			})
			if i < 0 {
				d := &debt{of: part}
				d.left = s.lateIn(groups(&d.of), part.Span)
				i, fresh[key], s.debts = len(fresh[key]), append(fresh[key], d), append(s.debts, d)
			}
			d := fresh[key][i]
			d.updates, u.debts, u.unpaid = append(d.updates, u), append(u.debts, d), u.unpaid+1
		}
	}
	s.debts = slices.DeleteFunc(s.debts, func(d *debt) bool {
		d.updates = slices.DeleteFunc(d.updates, func(u *update) bool { return s.updates[u.Alert] != u })
		return len(d.updates) == 0
	})
}

// widened makes a span a little longer, so that its neighbours in a storm become the same.
func widened(span sample.Span) sample.Span {
	const step = cut.HeavySlack
	return sample.Span{From: span.From / step * step, To: (span.To + step - 1) / step * step}
}

// debtKey is the same for equal parts, and for few others.
type debtKey struct {
	span          sample.Span
	turbine, kind int
	isExact       bool
}

func keyOf(p *plan.Part) debtKey {
	key := debtKey{span: p.Span, isExact: p.Exact}
	if len(p.Turbines) > 0 && len(p.Kinds) > 0 {
		key.turbine, key.kind = p.Turbines[0], int(p.Kinds[0])
	}
	return key
}

// lateIn lists what the cuts want again of some groups' span.
func (s *scheduler) lateIn(groups []sample.Group, span sample.Span) (list []owedSpan) {
	for _, g := range groups {
		var spans sample.Spans
		for _, j := range s.again[g] {
			spans.Put(j.Span.Clip(span))
		}
		for _, late := range spans {
			list = append(list, owedSpan{g, late})
		}
	}
	return list
}

// writeOff takes out of the debts some times whose answers are forgotten. A widened one may have them of another cut, which has ended.
func (s *scheduler) writeOff(forgotten sample.Spans) {
	if len(s.debts) == 0 {
		return
	}
	var wanted sample.Spans // By cuts that may be newer than the choice of those times.
	for _, sh := range s.cuts {
		for _, j := range sh.jobs {
			wanted.Put(j.Span)
		}
	}
	forgotten = forgotten.Minus(wanted)
	for _, d := range s.debts {
		var left []owedSpan
		for _, owed := range d.left {
			for _, span := range forgotten.Holes(owed.span) {
				left = append(left, owedSpan{owed.group, span})
			}
		}
		d.left = left
	}
}

// updated returns the outdated alerts that have nothing left to wait for, each of them once.
func (s *scheduler) updated() (done []state.Updated) {
	s.debts = slices.DeleteFunc(s.debts, func(d *debt) bool {
		for ; len(d.left) > 0; d.left = d.left[1:] {
			if !s.hasAnswered(d.left[0]) {
				return false
			}
		}
		for _, u := range d.updates {
			if u.unpaid--; u.unpaid == 0 {
				done = append(done, u.Updated)
			}
		}
		return true
	})
	return done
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
