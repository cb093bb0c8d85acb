package flow

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/edge/sched"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

const (
	// After a review a task rests for restFactor times as long as that took, within these limits.
	// Late spans that keep coming then share reviews, the more so the busier the edge is.
	restFactor                = 4
	shortestRest, longestRest = 100 * sample.Millisecond, 2 * sample.Second
	// A review reads its warm-up and some 20 s around its span, however short that is. So a rest goes on, up to longestSharedRest, while more keeps coming.
	longestSharedRest = 15 * sample.Second
	// closeEnough is how near the front a review must come to take its place.
	closeEnough = sample.Second
)

// review is a run that judges late spans again.
type review struct {
	*run
	// believed is the alerts that stood when it began, as far as the front had then come: believedThrough.
	believed        []*finding
	believedThrough sample.Time
	// givenThrough is how far the front had come when the review last took its alerts as given.
	givenThrough sample.Time
	// agreesFrom is the earliest time at which it can agree with what was believed.
	agreesFrom sample.Time
	// agrees says that it stopped short of the front, whose later findings it would only repeat.
	agrees bool
	took   sample.Time // With its waits for a turn, and without those for a source stage.
	asked  sample.Time
	ride   *ride
	// hasBegun says that it has had its first turn, and wasPutLast that it has waited for that behind all other work. The task's mutex guards both.
	hasBegun, wasPutLast bool
}

// believed lists the alerts that stand as far as this task knows, by rising time.
func (t *task) believed(farm *state.State) (list []*finding) {
	var changed map[records.AlertID]*finding
	if t.front != nil {
		changed = t.front.changed
	}
	for _, dated := range farm.Tasks[t.slot].Alerts {
		alert := farm.Alerts[dated.ID]
		if changed[dated.ID] == nil && alert.Standing != records.Withdrawn {
			list = append(list, &finding{Finding: t.findingOf(farm, alert), id: dated.ID, stopped: alert.Stopped, origin: inherited})
		}
	}
	for id, f := range changed {
		own := *f
		if alert := farm.Alerts[id]; alert != nil {
			own.stopped = alert.Stopped
		}
		if f.origin != absent || f.Time > t.front.done {
			list = append(list, &own)
		}
	}
	for _, f := range list {
		alert := farm.Alerts[f.id]
		f.belief, f.isApart = t.beliefIn(farm, f, alert), farm.WasJudgedApart(f.Time) || farm.WasJudgedApart(f.Ended)
		if f.belief >= asConfirmed && !f.hadAllTheInputOf(alert) {
			f.Without, f.Losses = alert.Without, alert.Losses // A run may since have found it again on less.
		}
	}
	slices.SortFunc(list, func(a, b *finding) int { return cmp.Or(cmp.Compare(a.Time, b.Time), cmp.Compare(a.id, b.id)) })
	return list
}

// hadAllTheInputOf reports whether a run has found an alert again, and lacked no more than the ledger says. It may not yet be sure enough to tell that.
func (f *finding) hadAllTheInputOf(alert *state.Alert) bool {
	isNew := func(own records.Skip) bool {
		return !slices.ContainsFunc(alert.Without, func(told records.Skip) bool { return told.Group == own.Group && told.Span.Clip(own.Span) == own.Span })
	}
	return f.assessed && f.origin != absent && !f.lost && !slices.ContainsFunc(f.Without, isNew)
}

func (t *task) beliefIn(farm *state.State, f *finding, have *state.Alert) belief {
	switch {
	case t.isUnseenGuess(farm, f, have):
		return asGuess
	case have == nil || have.Standing != records.Confirmed:
		return asProvisional
	case len(have.Without) > 0:
		return asConfirmed
	}
	return asWhole
}

// clears lists the task's alerts that people have cleared, withdrawn ones too.
func (t *task) clears(farm *state.State) (list []*finding) {
	for _, dated := range farm.Tasks[t.slot].Alerts {
		if alert := farm.Alerts[dated.ID]; alert.Stopped != 0 && alert.StoppedBy != state.RuleGone {
			list = append(list, &finding{Finding: alert.Finding(), id: dated.ID, stopped: alert.Stopped})
		}
	}
	return list
}

// judgedThrough returns how far the front has come in the time that the task judges.
func (t *task) judgedThrough() sample.Time {
	if t.front == nil {
		return t.until
	}
	return min(t.front.done, t.until)
}

// startReview starts on the first late spans, if the front has passed their start. The caller holds t.mu.
func (r *Runner) startReview(t *task, farm *state.State) {
	span := farm.Tasks[t.slot].Span
	t.dirty = t.dirty.Clip(sample.Span{From: span.From - t.warmUp, To: span.To})
	if len(t.dirty) == 0 || !t.reviewing.Empty() {
		return
	}
	t.backUp(farm)
	if sample.Now() < t.reviewAt && r.farm.Recovered() > t.lastAsked { // Its last review was slow in a holdup that is over.
		t.reviewAt, t.restUntil, t.lastTook = 0, 0, 0
	}
	if sample.Now() < t.reviewAt || t.mayTurnMoot() || t.gathers() || t.awaitsFront() {
		return
	}
	if build := r.beginReview(t, farm); build != nil {
		r.begun = append(r.begun, func() { r.review(t, build) })
	}
}

// setReviewsToWork follows a look at many tasks, so that their reviews share the most.
func (r *Runner) setReviewsToWork() {
	r.goAll(r.begun)
	r.begun = nil
}

// beginReview returns a function that builds one, or nil if it is too soon for that. The caller holds t.mu.
func (r *Runner) beginReview(t *task, farm *state.State) func() *review {
	if len(t.dirty) == 0 {
		return nil
	}
	span := farm.Tasks[t.slot].Span
	r.tend(t)
	t.doubtJoined(sample.Span{From: span.From - t.warmUp, To: span.To})
	late := t.firstOf(t.dirty)
	since := max(late.From, span.From)
	if since >= t.judgedThrough() && t.front != nil {
		return nil
	}
	t.dirty, t.reviewing, t.mooting = t.dirty.Minus(sample.Spans{late}), late, mooting{}
	v := &review{believed: t.believed(farm), believedThrough: t.judgedThrough(), givenThrough: t.judgedThrough(), asked: sample.Now()}
	if t.front == nil {
		v.believedThrough = 0 // There is no front to agree with, so it runs to the task's end.
	}
	for _, alerts := range t.openAlerts() {
		if last := farm.Alerts[alerts[len(alerts)-1].id]; last != nil && last.Stopped != 0 {
			v.believedThrough = min(v.believedThrough, last.Stopped-1) // The front goes on with that episode.
		}
	}
	for _, f := range v.believed {
		if t.front != nil && f.Time <= t.front.done && f.activeAt(sample.Forever) && t.front.find(f) == nil {
			v.believedThrough = min(v.believedThrough, f.Time) // The front is not following that episode.
		}
	}
	clears, known := t.clears(farm), t.eachHole()
	read := sample.Span{From: min(late.From, since-t.warmUp), To: late.To} // A hole in a run's warm-up is doubted as that run's start.
	v.agreesFrom = max(max(late.To, since)+t.warmUp, lastWithout(v.believed, read))
	v.ride = r.join(t, sample.Span{From: max(t.dataFrom, since-t.warmUp), To: min(t.judgedThrough(), v.agreesFrom)})
	return func() *review {
		v.run = newRun(&t.spec, since, t.warmUp, v.believed, clears)
		v.recall(known)
		return v
	}
}

// firstOf returns what one review takes of some late spans: the first, and those that it would read into.
func (s *spec) firstOf(dirty sample.Spans) sample.Span {
	late := dirty[0]
	for _, next := range dirty[1:] {
		if next.From <= late.To+2*s.warmUp {
			late.To = next.To
		}
	}
	return late
}

// review does the work of one that has begun.
func (r *Runner) review(t *task, build func() *review) {
	v := build()
	t.mu.Lock()
	ctx := t.reviewDue(v, min(t.judgedThrough(), v.agreesFrom))
	t.mu.Unlock()
	isOutdated := false
	_, leave := sched.Hold(ctx, 0) // Its legs would wait behind the same reads, while more is listed.
	leave()
	sched.Do(ctx, func() { build, isOutdated = r.beginAnew(t, v) })
	if r.farm.Steady() < v.asked {
		v.took = sample.Now() - v.asked
	}
	if isOutdated && build != nil {
		old := v
		v = build()
		v.asked, v.took = old.asked, old.took
		r.endReview(t, old, false)
	}
	t.mu.Lock()
	v.hasBegun = true
	t.mu.Unlock()
	r.endReview(t, v, (!isOutdated || build != nil) && r.runReview(t, v))
}

func (r *Runner) endReview(t *task, v *review, hasFinished bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.hurryReview = nil
	if v.ride.leave(t); hasFinished {
		t.reviewed = v
		r.stirred.add(t)
	}
}

// beginAnew has a review that has read nothing take in the spans that were listed while it waited, if it waited for those, or they at most double its work.
// Otherwise the longer the queue, the more of its reviews would be made twice.
func (r *Runner) beginAnew(t *task, v *review) (build func() *review, isOutdated bool) {
	fits := func() bool {
		one := t.firstOf(t.dirty.Add(t.reviewing))
		return t.dirty.Meets(one) && one.To >= t.reviewing.To && (v.wasPutLast || one.Len() <= 2*(t.reviewing.Len()+t.warmUp))
	}
	t.mu.Lock()
	mayFit := fits()
	if t.mu.Unlock(); !mayFit {
		return nil, false
	}
	r.withTask(t, func(farm *state.State, _ *state.Task) {
		if isOutdated = fits(); isOutdated {
			t.dirty, t.reviewing = t.dirty.Add(t.reviewing), sample.Span{}
			build = r.beginReview(t, farm)
		}
	})
	return build, isOutdated
}

// lastWithout returns the time of the last alert that was judged without some of a span, or zero.
func lastWithout(alerts []*finding, span sample.Span) sample.Time {
	isInSpan := func(skip records.Skip) bool { return !skip.Span.Clip(span).Empty() }
	for _, f := range slices.Backward(alerts) {
		if slices.ContainsFunc(f.Without, isInSpan) {
			return f.Time
		}
	}
	return 0
}

func (t *task) openAlerts() [][]*finding {
	if t.front == nil {
		return nil
	}
	return slices.Collect(maps.Values(t.front.open))
}

// runReview works forward until it agrees with what was believed, or has reached the front.
// It reports false if the task has stopped, or the review has failed.
func (r *Runner) runReview(t *task, v *review) bool {
	step := strideOf(t.rate)
	spans := make([]sample.Span, len(t.inputs))
	for reached := false; ; {
		t.mu.Lock()
		target, stopped := t.judgedThrough(), t.stopped
		t.mu.Unlock()
		v.agrees = v.done >= v.agreesFrom && v.done <= v.believedThrough && v.sameEpisodes() && !v.awaitsClear() && !v.awaitsRepeat()
		switch {
		case stopped || r.ctx.Err() != nil:
			return false
		case v.agrees || v.done >= target || reached && target-v.done < closeEnough:
			return true
		}
		goal := target
		if v.done < v.agreesFrom {
			goal = min(goal, v.agreesFrom)
		}
		to := min(goal, v.done+step.next)
		for i := range spans {
			spans[i] = sample.Span{From: v.cursors[i], To: to}
		}
		before := slices.Clone(v.cursors)
		step.after(r.reviewStep(t, v, spans, goal))
		if v.guard.Failure != nil {
			t.mu.Lock()
			t.failure = v.guard.Failure
			t.mu.Unlock()
			return false
		}
		reached = v.done >= target
		if slices.Equal(v.cursors, before) {
			chans.Sleep(r.ctx, fetchRetry)
		}
	}
}

// reviewStep works through some spans.
func (r *Runner) reviewStep(t *task, v *review, spans []sample.Span, goal sample.Time) []fetched {
	due := func(got []fetched) context.Context {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.suspectsFetched(got)
		return t.reviewDue(v, goal)
	}
	began, before := sample.Now(), v.done
	got := v.ride.fetch(due(nil), r.fetcherOf(v.run), spans)
	sched.Do(due(got), func() {
		for i, one := range got {
			if one.Stretch != nil {
				v.feedFetched(i, one, r.placed.Load().table.Deaf)
			}
		}
		r.believeAfresh(t, v)
		v.advance()
	})
	if v.done > before && r.farm.Steady() < began { // Otherwise it may only have waited for an edge that came or went.
		v.took += sample.Now() - began
	}
	return got
}

// believeAfresh gives a review the alerts that the front has found meanwhile, if it may lack samples that the front had.
func (r *Runner) believeAfresh(t *task, v *review) {
	if slices.Min(v.cursors) <= v.givenThrough || !v.holes.lostIn(sample.Span{To: sample.Forever}) {
		return
	}
	r.withTask(t, func(farm *state.State, _ *state.Task) {
		v.believe(t.believed(farm), max(v.done, v.since))
		v.givenThrough = t.judgedThrough()
	})
}

// sameEpisodes reports whether the alerts that are active are those that were believed to be, and wait for the same members.
func (v *review) sameEpisodes() bool {
	stopped := map[records.AlertID]bool{}
	active := map[records.AlertID]*finding{}
	for _, f := range v.believed {
		stopped[f.id] = f.stopped != 0 && f.stopped <= v.done
		if f.activeAt(v.done) {
			active[f.id] = f
		}
	}
	for _, alerts := range v.open {
		for _, f := range alerts {
			same := active[f.id] != nil && bytes.Equal(active[f.id].Missing, f.Missing) && active[f.id].WaitedAt(v.done) == f.WaitedAt(v.done)
			if !same && !stopped[f.id] {
				return false
			}
			delete(active, f.id)
		}
	}
	return len(active) == 0
}
