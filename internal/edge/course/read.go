package course

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/sched"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/rule/stage"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

const (
	// A curve is carried on after a tenth of its length, within these.
	soonest, rarest = 15 * sample.Second, 10 * sample.Minute
	// eachTakes spreads a storm's curves, so that a farm carries on no more than ten a second.
	eachTakes = 100 * sample.Millisecond
	// strideSamples is about how much is read at once, which bounds how long a processor is kept.
	strideSamples = 50_000
)

// job is the curves that one pass over a task's input can read.
type job struct {
	cond   *plan.Condition
	cat    *catalog.Catalog
	farm   int
	seen   uint64
	at     sample.Time // When its alerts were taken from the ledger. One may have ended since.
	drafts []*draft
}

// readDue reads and commits the curves that are due, of this edge's tasks.
func (f *Follower) readDue(ctx context.Context) {
	var jobs []*job
	now := sample.Now()
	maps.DeleteFunc(f.failedAt, func(_ records.AlertID, at sample.Time) bool { return now < at || now >= at+soonest })
	f.Read(func(farm *state.State) { jobs = f.due(farm, now) })
	var read []state.ReadCurve
	for i, j := range jobs {
		read = append(read, f.read(ctx, j)...)
		if len(read) < curvesACommand && i < len(jobs)-1 && sample.Now() < now+settled {
			continue
		}
		for some := range slices.Chunk(read, curvesACommand) {
			if f.commit(ctx, state.Follow{Curves: some}) != nil {
				return
			}
		}
		read = nil
	}
}

// due lists the jobs, by task.
func (f *Follower) due(farm *state.State, now sample.Time) (jobs []*job) {
	var ids []records.AlertID
	for id, was := range farm.Following {
		if alert := farm.Alerts[id]; !isFinished(alert, &was) {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	byTask := map[*state.Task]*job{}
	for _, id := range ids {
		alert, was := farm.Alerts[id], farm.Following[id]
		task := farm.TaskAt(alert, cmp.Or(alert.Cleared, now))
		if task == nil || task.Owner != f.Self || f.failedAt[id] != 0 {
			continue
		}
		rule, cat := farm.RuleOf(task.Watch)
		if !isDue(alert, &was, &rule.Plan.Condition, len(ids), now) {
			continue
		}
		if byTask[task] == nil {
			byTask[task] = &job{cond: &rule.Plan.Condition, cat: cat, farm: farm.Farm, seen: farm.LateAt, at: now}
			jobs = append(jobs, byTask[task])
		}
		byTask[task].drafts = append(byTask[task].drafts, newDraft(id, alert, was, &rule.Plan.Condition))
	}
	return jobs
}

// isFinished reports whether nothing that the ledger knows can change a curve.
func isFinished(alert *state.Alert, was *state.Following) bool {
	return was.OpenedAt == 0 || alert.Standing == records.Withdrawn || hasEnd(alert) && len(was.Stale)+len(was.Away) == 0
}

// hasEnd reports whether an alert's curve ends where the alert does.
func hasEnd(alert *state.Alert) bool {
	return alert.Cleared != 0 && alert.Course != nil && alert.Course.Curve.Span.To == max(alert.Cleared, alert.Time)
}

// isDue reports whether an unfinished curve, among so many, should be read now. Each reading starts a look-back early, so long ones come seldom.
func isDue(alert *state.Alert, was *state.Following, cond *plan.Condition, among int, now sample.Time) bool {
	if was.ReadAt == 0 || now < was.ReadAt {
		return true
	}
	pause := max(soonest, min((now-alert.Time)/10, rarest), cond.LookBack()/4, sample.Time(among)*eachTakes)
	if isNews := alert.Cleared != 0 && !hasEnd(alert) && now < alert.Cleared+rarest; isNews {
		pause = settled
	} else if len(was.Stale) > 0 && alert.Cleared != 0 {
		pause = max(soonest, cond.LookBack()/4)
	}
	return now >= was.ReadAt+pause
}

// read returns those of a job's curves that could be read.
func (f *Follower) read(ctx context.Context, j *job) (curves []state.ReadCurve) {
	all := j.drafts
	j.drafts = f.findOnsets(ctx, j)
	var todo sample.Spans
	now := sample.Now()
	for _, d := range j.drafts {
		d.plan(j.at)
		for _, span := range d.todo {
			todo.Put(sample.Span{From: span.From - d.holds() - j.cond.LookBack(), To: span.To})
		}
	}
	reached := sample.Forever
	for _, span := range todo {
		if got := f.play(ctx, j, j.drafts, span, j.seer(span.From+j.cond.LookBack()), nil); got < span.To {
			reached = got
			break
		}
	}
	for _, d := range all {
		f.failedAt[d.id] = now
	}
	for _, d := range j.drafts {
		if curve, ok := d.finish(reached, j.seen); ok {
			curves = append(curves, curve)
			delete(f.failedAt, d.id)
		}
	}
	return curves
}

// seer passes the values after some time to the drafts of their keys.
func (j *job) seer(after sample.Time) func(plan.Key, int, sample.Time, float64) {
	byKey := map[plan.Key][]*draft{}
	for _, d := range j.drafts {
		if !d.isSilence() {
			byKey[d.alert.Key] = append(byKey[d.alert.Key], d)
		}
	}
	return func(key plan.Key, member int, t sample.Time, value float64) {
		for _, d := range byKey[key] {
			if t > after {
				d.see(member, t, value)
			}
		}
	}
}

// findOnsets reads those that are needed, and returns the drafts that can go on.
func (f *Follower) findOnsets(ctx context.Context, j *job) (ready []*draft) {
	var needy []*draft
	var spans sample.Spans
	for _, d := range j.drafts {
		if d.needsOnset() {
			d.todo = sample.Spans{d.leadUp()}
			needy, spans = append(needy, d), spans.Add(d.leadUp())
		} else {
			ready = append(ready, d)
		}
	}
	slices.SortStableFunc(needy, func(a, b *draft) int { return cmp.Compare(a.alert.Time, b.alert.Time) })
	for _, span := range spans {
		in := slices.DeleteFunc(slices.Clone(needy), func(d *draft) bool { return !span.Has(d.alert.Time) })
		left := in
		f.play(ctx, j, in, span, func(plan.Key, int, sample.Time, float64) {}, func(trace *stage.Trace, fed sample.Time) {
			for ; len(left) > 0 && left[0].alert.Time <= fed; left = left[1:] {
				d := left[0]
				trace.Advance(d.alert.Time)
				d.takeOnset(trace.Onset(d.alert.Key, d.severity))
				ready = append(ready, d)
			}
		})
	}
	return ready
}

// play runs the condition over a span for some drafts' keys, and returns how far its input has come. pause, if set, may advance it in smaller steps.
func (f *Follower) play(ctx context.Context, j *job, drafts []*draft, span sample.Span, see func(plan.Key, int, sample.Time, float64),
	pause func(trace *stage.Trace, fed sample.Time),
) (done sample.Time) {
	var keys []plan.Key
	for _, d := range drafts {
		keys = append(keys, d.alert.Key)
	}
	trace := stage.NewTrace(j.cond, j.cat, j.farm, keys, span.From, see)
	inputs, rate := trace.Inputs(), 1.0
	var silences []gaps
	for _, g := range inputs {
		silences = append(silences, gapsOf(j.cond, trace, g, span.From))
		rate += state.Rate(j.cat, j.farm, g)
	}
	stride := sample.Time(min(max(strideSamples/rate, 1), 600)) * sample.Second
	stretches := make([]series.Stretch, len(inputs))
	for done = span.From; done < span.To; {
		asked := sample.Span{From: done, To: min(done+stride, span.To)}
		got := asked
		for i, g := range inputs {
			var err error
			if stretches[i], err = f.Fetch(ctx, g, got, false, j.seen); err != nil || stretches[i].Span.To <= done {
				return done
			}
			got.To = min(got.To, stretches[i].Span.To)
		}
		sched.Do(ctx, func() {
			for i, g := range inputs {
				trace.FeedAll(g.Turbine, stretches[i].Runs, got)
				j.noteMissing(drafts, g, &stretches[i], got, silences[i])
			}
			if pause != nil {
				pause(trace, got.To)
			}
			trace.Advance(got.To)
		})
		if done = got.To; got != asked {
			break
		}
	}
	return done
}

// noteMissing tells some drafts what a group lacks in a span.
func (j *job) noteMissing(drafts []*draft, g sample.Group, got *series.Stretch, within sample.Span, gaps gaps) {
	for _, hole := range got.Holes {
		hole.Span = hole.Span.Clip(within)
		for _, d := range drafts {
			d.noteHole(hole)
		}
	}
	gaps.find(got.Runs, within.To, func(sensor int, gap sample.Span) {
		key, place := plan.Key{Turbine: g.Turbine, Kind: g.Kind, Sensor: sensor + 1}, j.cond.PlaceOf(j.cat.Farm(j.farm).Turbine(g.Turbine))
		for _, d := range drafts {
			d.noteGap(key, place, gap)
		}
	})
}
