package course

import (
	"context"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/rule/stage"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

const (
	// longestScan is how much of a turn is read at once.
	longestScan = 5 * sample.Minute
	// stepsARound bounds how many recordings of one place's backlog are asked for in a round.
	stepsARound = 12
)

// repeat is a further recording for "at most every", of alerts that were still active when its turn came. Those are also active
// through a silence, and until their clear, so the log must show when the test was met.
type repeat struct {
	job
	moments []moment
	turn    sample.Span
}

// recordInTurn asks for the recordings of this edge's tasks that have "at most every", each place's in order of time.
func (f *Follower) recordInTurn(ctx context.Context) {
	for range stepsARound {
		due, repeats := f.nextInTurn(sample.Now())
		hasRead := false
		for i := range repeats {
			record, isRead := f.readRepeat(ctx, &repeats[i])
			due, hasRead = append(due, record...), hasRead || isRead
		}
		if f.commitRecords(ctx, due) != nil || len(due) == 0 && !hasRead {
			return
		}
	}
}

// nextInTurn returns each place's earliest: as a record if it is an alert's own time, and else as a repeat.
func (f *Follower) nextInTurn(now sample.Time) (own []state.Record, repeats []repeat) {
	late, scans := f.Late.take(), f.scans
	f.scans = map[records.AlertID]scan{}
	f.Read(func(farm *state.State) {
		scanOf := func(m *moment) (scan, bool) {
			if task := farm.TaskAt(m.alert, now); task == nil || task.Owner != f.Self {
				return scan{}, false
			}
			s, isKept := scans[m.ID]
			if isKept {
				s = s.updated(late, m.alert.Slot, &farm.Rules[m.alert.Watch].Plan.Condition, now)
				f.scans[m.ID] = s
			}
			return s, true
		}
		for _, moments := range dueMoments(farm, now, scanOf) {
			if moments[0].isRepeat() {
				repeats = append(repeats, repeatOf(farm, moments))
			} else if farm.Rules[moments[0].watch].Plan.Records.Every != 0 {
				own = append(own, recordOf(farm, moments, now))
			}
		}
	})
	return own, repeats
}

// readRepeat returns its record if the test was met in its turn, and reports whether any of that could be read.
func (f *Follower) readRepeat(ctx context.Context, r *repeat) (met []state.Record, isRead bool) {
	at, isMet := f.firstMet(ctx, r)
	now := sample.Now()
	if !isMet {
		for i, m := range r.moments {
			f.scans[m.ID] = f.scans[m.ID].with(sample.Span{From: r.turn.From, To: at}, r.drafts[i].away, r.cond, now)
		}
		return nil, at > r.turn.From
	}
	for i := range r.moments {
		r.moments[i].Time = at
	}
	f.Read(func(farm *state.State) {
		first := &r.moments[0]
		if rule := farm.Rules[first.watch]; rule != nil && (&turns{farm: farm}).has(recorderOf(first.alert), rule.Plan.Records.Every, at) {
			met = append(met, recordOf(farm, r.moments, now))
		}
	})
	return met, true
}

// moveToRepeat puts an alert's first turn that is still to be read in place of its own time, and reports whether it has had one.
func (m *moment) moveToRepeat(t *turns, scanned scan, now sample.Time) bool {
	alert, by, line := m.alert, recorderOf(m.alert), t.farm.Lines[m.alert.Slot.Line]
	m.watch = line.Latest()
	p := &t.farm.Rules[m.watch].Plan
	if p.Records == nil || p.Records.Every == 0 {
		return false
	}
	active := sample.Span{From: max(alert.Time, now-state.LateLimit), To: scanned.horizon(now) - plan.After - settled}
	if alert.Cleared != 0 {
		active.To = min(active.To, alert.Cleared-p.Clear.For)
	}
	if p.SilentAt(alert.Severity) { // No log is read that would show what the farm has dropped, or was down for.
		active.From = max(active.From, now-lookWithin-(alert.Raised-alert.Time))
	}
	if active.Empty() {
		return false
	}
	active.From = max(active.From, spacedSince(t.farm, line), t.knownFrom(by, p.Records.Every, alert.Recorded))
	free := t.waits(by, p.Records.Every).Holes(active).Minus(scanned.unmet)
	if len(free) > 0 {
		m.Time, m.until = free[0].From+1, min(free[0].To, free[0].From+longestScan)
	}
	return len(free) > 0
}

// spacedSince returns when a line was given its present "at most every", or zero if it has had no other.
func spacedSince(farm *state.State, line *state.Line) (since sample.Time) {
	every := farm.Rules[line.Latest()].Plan.Records.Every
	for _, w := range slices.Backward(line.Watches) {
		if rule := farm.Rules[w.ID]; rule == nil || rule.Trial || rule.Plan.Records == nil || rule.Plan.Records.Every != every {
			return since
		}
		since = w.From
	}
	return 0
}

// repeatOf shortens the test's "for" to what the recording shows of it, since the log may not have all of a long one.
func repeatOf(farm *state.State, moments []moment) repeat {
	rule, cat := farm.RuleOf(moments[0].watch)
	cond, test := rule.Plan.Condition, rule.Plan.Tests[0]
	test.For, test.Within = min(test.For, plan.Before), min(test.Within, plan.Before)
	cond.Tests, cond.Clear.For = []plan.Test{test}, min(cond.Clear.For, plan.Before)
	r := repeat{job{cond: &cond, cat: cat, farm: farm.Farm, seen: farm.LateAt}, moments, sample.Span{From: moments[0].Time - 1, To: moments[0].until}}
	for _, m := range moments {
		d := newDraft(m.ID, m.alert, state.Following{}, &cond)
		d.todo, r.drafts = sample.Spans{r.input()}, append(r.drafts, d)
	}
	return r
}

// input is what is read for its turn.
func (r *repeat) input() sample.Span {
	return sample.Span{From: r.turn.From + 1 - r.cond.WarmUp(), To: r.turn.To}
}

// firstMet returns the first second of a turn at which some alert's test was met, or else how far it has read. A silence's alert shows that by itself.
func (f *Follower) firstMet(ctx context.Context, r *repeat) (at sample.Time, isMet bool) {
	at = r.turn.From + 1
	if r.drafts[0].isSilence() {
		return at, true
	}
	done := f.play(ctx, &r.job, r.drafts, r.input(), func(plan.Key, int, sample.Time, float64) {}, func(trace *stage.Trace, fed sample.Time) {
		for !isMet && at <= fed {
			trace.Advance(at)
			if isMet = slices.ContainsFunc(r.drafts, func(d *draft) bool { return trace.Meets(d.alert.Key) }); !isMet {
				at += sample.Second
			}
		}
	})
	if !isMet {
		return max(done, r.turn.From), false
	}
	return at, true
}
