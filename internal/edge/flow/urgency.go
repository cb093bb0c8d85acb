package flow

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/windsnap/windsnap/internal/edge/sched"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/rule/stage"
	"github.com/windsnap/windsnap/internal/sample"
)

// After a failover or a backlog, hundreds of tasks must read their past, and nearly all will find nothing.
// This file says which go first. It changes only the order of work.

const (
	// Work waits for patience times as long as the span that it has to read. With less, long
	// reviews that have waited a while hold up a gateway's backlog of two minutes.
	patience = 4
	// A task is suspect for suspectFor after a sign that it may alert. It then goes ahead of others that have up to headStart less to read.
	suspectFor, headStart = 30 * sample.Second, 2 * farBehind
	// longestWait is how much later than it was asked for any work is due.
	longestWait = 30 * sample.Minute
	// More late input is expected while old spans are listed within comesWithin of one another.
	comesWithin = 3 * sample.Second
	// A review of less than leastBacklog is mostly warm-up.
	leastBacklog = 30 * sample.Second
)

// urgency is what says whether a task's work on the past goes first. Its task's mutex guards it.
type urgency struct {
	suspectUntil sample.Time
	// isGlimpsed says that Glimpse has seen such a sign. That needs no mutex.
	isGlimpsed atomic.Bool
	// isCatchingUp is its fetching, for its channels.
	isCatchingUp atomic.Bool
	// Until ruleAlertedUntil it has half of that head start, since its rule has lately alerted on some turbine.
	ruleAlertedUntil sample.Time
	trickle
	// hurry gives its head start to a catch-up's step that has none, and hurryReview gives a review's step its present place. They are nil at other times.
	hurry, hurryReview func()
}

// toRead returns how much a run has left up to some time, as a span of a usual input.
// A code's two minutes have fewer samples than a limit's ten seconds.
func (t *task) toRead(run *run, goal sample.Time) sample.Time {
	// A rule across turbines has many inputs, and stands for as many tasks.
	const mostInputs, usualRate = 4, 100
	inputs := min(float64(min(len(run.inputs), mostInputs)), t.rate/usualRate)
	return sample.Time(min(float64(max(0, goal-run.done))*inputs, float64(longestWait/patience)))
}

// due returns when work is due that was asked for at some time. Those with least left to read go first, so a limit
// doesn't wait for an hour's mean. A long one is overtaken only for a while. The caller holds t.mu.
func (t *task) due(asked, left sample.Time) sample.Time {
	if t.goesFirst() {
		left -= headStart
	} else if asked < t.ruleAlertedUntil {
		left -= headStart / 2
	}
	return asked + patience*left
}

func (t *task) pastBy(due sample.Time) context.Context { return sched.By(t.ctx, sched.Past, due.UTC()) }

// goesFirst reports whether an alert may wait for a task's work on the past: for its start, its confirmation or its end.
func (t *task) goesFirst() bool {
	return t.isSuspect() || t.front != nil && len(t.front.open)+len(t.front.changed) > 0
}

// reviewDue is due for a review's next step, which is hurried if the task comes to go first meanwhile.
// A review reads its warm-up on both sides, however short its span. So while more is being listed, one that has yet to begin
// goes behind all other work, and then takes in all that has come. An edge that has time to spare makes many, and a busy one few.
// Those that expect nothing of a backlog go last of all, a turbine at a time, so that they share its legs and what its logs have read.
// A rule across turbines has most to read, and no glimpse can hurry it. So its review of a backlog has a head start.
func (t *task) reviewDue(v *review, goal sample.Time) context.Context {
	left := t.toRead(v.run, goal)
	ahead := min(left, goal-v.done) - headStart
	due := func() sample.Time {
		usual, isComing := t.due(v.asked, left), !v.hasBegun && sample.Now() < t.moreUntil
		switch {
		case t.reviewing.From < v.asked-2*comesWithin && t.expectsNothing():
			v.wasPutLast = v.wasPutLast || !v.hasBegun
			return (v.asked/longestWait+2)*longestWait + sample.Time(t.slot.Turbine)
		case isComing:
			v.wasPutLast = true
			return v.asked + longestWait
		case t.isAcross() && t.calm == nil && t.dirty.Add(t.reviewing).Len() >= leastBacklog:
			return t.due(v.asked, ahead)
		}
		return usual
	}
	was := due()
	ctx, job := sched.NewJob(t.pastBy(was))
	t.hurryReview = func() {
		if is := due(); is < was {
			was = is
			job.Raise(t.pastBy(is))
			v.ride.raise(t.pastBy(is))
		}
	}
	return ctx
}

// catchUpDue is due for the front. One that is suspect is live work, since a live alert may wait for it, unless it has much to read.
func (t *task) catchUpDue(front *run, asked sample.Time) context.Context {
	goal := min(sample.Now(), t.until)
	ctx := t.pastBy(t.due(asked, t.toRead(front, goal)))
	if t.isSuspect() && t.rate*(goal-front.done).Seconds() <= 4*stepSamples {
		return sched.By(ctx, sched.Live, time.Unix(0, int64(asked)))
	}
	return ctx
}

func (t *task) isSuspect() bool {
	if t.isGlimpsed.Swap(false) {
		t.suspectUntil, t.moreUntil = sample.Now()+suspectFor, 0
	}
	return sample.Now() < t.suspectUntil
}

// succeed takes the task that has had the slot on this edge until now, or nil. When a quorum returns, every
// task judges the whole outage again, but only those whose stand-ins lacked input are likely to find news.
func (t *task) succeed(standIn *task) {
	if standIn != nil && standIn.hasLacked.Load() {
		t.suspectUntil = sample.Now() + suspectFor
	}
}

// suspectRules takes some tasks that have just begun. A fault of the grid strikes all turbines, and their tasks may have been cut short.
func suspectRules(farm *state.State, tasks []*task) {
	const mostAlerts = 10_000
	if len(tasks) == 0 {
		return
	}
	last := map[int]sample.Time{}
	for _, id := range farm.Order[max(0, len(farm.Order)-mostAlerts):] {
		if alert := farm.Alerts[id]; alert != nil {
			last[alert.Slot.Line] = max(last[alert.Slot.Line], alert.Time)
		}
	}
	for _, t := range tasks {
		if t.front != nil && last[t.slot.Line] > t.front.start {
			t.ruleAlertedUntil = sample.Now() + suspectFor
		}
	}
}

// suspects makes a task suspect if some of an input's values lie outside its limits. The caller holds t.mu.
func (t *task) suspects(input int, values stage.Range) {
	if t.calm != nil && t.uses[input].tests && !t.calm.Holds(values) {
		t.suspectUntil = sample.Now() + suspectFor
	}
}

// suspectsFetched does that for what a run is about to be fed.
func (t *task) suspectsFetched(got []fetched) {
	for i := range got {
		if got[i].Stretch != nil {
			t.suspects(i, got[i].values)
		}
	}
}

// suspectsPushes does it for what the channels have brought beyond the front.
func (t *task) suspectsPushes() {
	for i := 0; t.calm != nil && t.front != nil && t.isReading && i < len(t.channels); i++ {
		t.suspects(i, t.channels[i].pushedValues(max(t.front.since, t.front.done)))
	}
}

// pushedValues returns the range of what the channel has brought since some time.
func (r *reader) pushedValues(since sample.Time) stage.Range {
	r.channel.mu.Lock()
	defer r.channel.mu.Unlock()
	return r.channel.whole.valuesSince(since)
}

// nudgeReview hurries one that has become urgent. The caller holds t.mu.
func (t *task) nudgeReview() {
	if t.hurryReview != nil {
		t.hurryReview()
	}
}

// nudge does that for a catch-up too.
func (t *task) nudge() {
	if t.nudgeReview(); t.hurry == nil {
		return
	}
	if t.suspectsPushes(); t.isSuspect() {
		t.hurry()
		t.hurry = nil
	}
}
