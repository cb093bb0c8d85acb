package course

import (
	"context"
	"maps"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/rule/stage"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// longestScan is how much of a turn is read at once.
const longestScan = 5 * sample.Minute

// repeat is a further recording for "at most every", of alerts that were still active when its turn came. Those are also active
// through a silence, and until their clear, so the log must show when the test was met.
type repeat struct {
	job
	moments []moment
	turn    sample.Span
}

// scan is how far an alert's test is known not to have been met, and when to read on.
type scan struct{ through, again sample.Time }

// repeatDue asks for those of this edge's tasks.
func (f *Follower) repeatDue(ctx context.Context) {
	var repeats []repeat
	now := sample.Now()
	maps.DeleteFunc(f.unmet, func(_ records.AlertID, s scan) bool { return s.through > now || s.again < now-lookWithin })
	f.Read(func(farm *state.State) {
		isDue := func(t *turns, m *moment) bool {
			if scanned := f.unmet[m.ID]; now < scanned.again || !m.moveToRepeat(t, scanned.through, now) {
				return false
			}
			task := farm.TaskAt(m.alert, now)
			return task != nil && task.Owner == f.Self
		}
		for _, moments := range dueMoments(farm, now, isDue) {
			repeats = append(repeats, repeatOf(farm, moments))
		}
	})
	var met []state.Record
	for i := range repeats {
		r := &repeats[i]
		at, isMet := f.firstMet(ctx, r)
		for i := range r.moments {
			if r.moments[i].Time = at; !isMet {
				f.unmet[r.moments[i].ID] = scan{at, now + max(soonest, r.cond.LookBack()/4)}
			}
		}
		f.Read(func(farm *state.State) {
			if isMet && farm.Rules[r.moments[0].watch] != nil {
				met = append(met, recordOf(farm, r.moments, now))
			}
		})
	}
	for some := range slices.Chunk(met, recordsACommand) {
		if f.commit(ctx, state.Follow{Records: some}) != nil {
			return
		}
	}
}

// moveToRepeat puts an alert's next turn after some time in place of its own time, and reports whether it has had one.
// It looks no further back than lookWithin, and as much as the alert was late.
func (m *moment) moveToRepeat(t *turns, after, now sample.Time) bool {
	alert, by := m.alert, recorderOf(m.alert)
	m.watch = t.farm.Lines[alert.Slot.Line].Latest()
	p := &t.farm.Rules[m.watch].Plan
	if p.Records == nil || p.Records.Every == 0 {
		return false
	}
	active := sample.Span{From: max(alert.Time, after, now-lookWithin-(alert.Raised-alert.Time)), To: now - plan.After - settled}
	if alert.Recorded {
		active.From = max(active.From, t.farm.NextRecording(by.rule, by.place, p.Records.Every)-1)
	}
	if alert.Cleared != 0 {
		active.To = min(active.To, alert.Cleared-p.Clear.For)
	}
	if active.Empty() || isOwnTimeDue(t, alert, now) {
		return false
	}
	turn := t.next(by, p.Records.Every, active)
	m.Time, m.until = turn.From+1, min(turn.To, turn.From+longestScan)
	return !turn.Empty()
}

// repeatOf shortens the test's "for" to what the recording shows of it, since the log may not have all of a long one.
func repeatOf(farm *state.State, moments []moment) repeat {
	rule, cat := farm.RuleOf(moments[0].watch)
	cond, test := rule.Plan.Condition, rule.Plan.Tests[0]
	test.For, test.Within = min(test.For, plan.Before), min(test.Within, plan.Before)
	cond.Tests, cond.Clear.For = []plan.Test{test}, min(cond.Clear.For, plan.Before)
	r := repeat{job{cond: &cond, cat: cat, farm: farm.Farm, seen: farm.LateAt}, moments, sample.Span{From: moments[0].Time - 1, To: moments[0].until}}
	for _, m := range moments {
		r.drafts = append(r.drafts, newDraft(m.ID, m.alert, state.Following{}, &cond))
	}
	return r
}

// firstMet returns the first second of a turn at which some alert's test was met, or else how far it has read. A silence's alert shows that by itself.
func (f *Follower) firstMet(ctx context.Context, r *repeat) (at sample.Time, isMet bool) {
	at = r.turn.From + 1
	if r.drafts[0].isSilence() {
		return at, true
	}
	done := f.play(ctx, &r.job, r.drafts, sample.Span{From: at - r.cond.WarmUp(), To: r.turn.To}, func(plan.Key, int, sample.Time, float64) {}, func(trace *stage.Trace, fed sample.Time) {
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
