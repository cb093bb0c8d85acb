package course

import (
	"context"
	"maps"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/rule/stage"
	"github.com/windsnap/windsnap/internal/sample"
)

// repeat is a further recording for "at most every", of alerts that are still active. Those are also active
// through a silence, and until their clear, so the log must show that the test was met.
type repeat struct {
	job
	record state.Record
}

// repeatDue asks for those of this edge's tasks.
func (f *Follower) repeatDue(ctx context.Context) {
	var repeats []repeat
	now := sample.Now()
	maps.DeleteFunc(f.unmet, func(_ recorder, wait sample.Span) bool { return !wait.Has(now) })
	f.Read(func(farm *state.State) {
		isOwn := func(m *moment) bool {
			task := farm.TaskAt(m.alert, now)
			_, waits := f.unmet[recorder{m.alert.Rule, m.alert.Key.Place()}]
			return m.isRepeat() && !waits && task != nil && task.Owner == f.Self
		}
		for _, moments := range dueMoments(farm, now, isOwn) {
			repeats = append(repeats, repeatOf(farm, moments, now))
		}
	})
	var met []state.Record
	for i := range repeats {
		if r := &repeats[i]; f.wasMet(ctx, r) {
			met = append(met, r.record)
		} else {
			f.unmet[recorder{r.record.Request.ByHand.Rule, r.record.Place}] = sample.Span{From: now, To: now + max(soonest, r.cond.LookBack()/4)}
		}
	}
	for some := range slices.Chunk(met, recordsACommand) {
		if f.commit(ctx, state.Follow{Records: some}) != nil {
			return
		}
	}
}

// repeatOf shortens the test's "for" to what the recording shows of it, since the log may not have all of a long one.
func repeatOf(farm *state.State, moments []moment, now sample.Time) repeat {
	rule, cat := farm.RuleOf(moments[0].watch)
	cond, test := rule.Plan.Condition, rule.Plan.Tests[0]
	test.For, test.Within = min(test.For, plan.Before), min(test.Within, plan.Before)
	cond.Tests, cond.Clear.For = []plan.Test{test}, min(cond.Clear.For, plan.Before)
	r := repeat{job{cond: &cond, cat: cat, farm: farm.Farm, seen: farm.LateAt}, recordOf(farm, moments, now)}
	for _, m := range moments {
		r.drafts = append(r.drafts, newDraft(m.ID, m.alert, state.Following{}, &cond))
	}
	return r
}

// wasMet reports whether some alert's test was, at the moment of a repeat. A silence's alert shows that by itself.
func (f *Follower) wasMet(ctx context.Context, r *repeat) (wasMet bool) {
	if r.drafts[0].isSilence() {
		return true
	}
	at := r.record.Request.Time
	f.play(ctx, &r.job, r.drafts, sample.Span{From: at - r.cond.WarmUp(), To: at}, func(plan.Key, int, sample.Time, float64) {}, func(trace *stage.Trace, fed sample.Time) {
		if fed == at {
			trace.Advance(at)
			wasMet = slices.ContainsFunc(r.drafts, func(d *draft) bool { return trace.Meets(d.alert.Key) })
		}
	})
	return wasMet
}
