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
	// hurry gives its head start to a catch-up's step that has none, and hurryReview to a review's. They are nil at other times.
	hurry, hurryReview func()
}

// toRead returns how much a run has left up to some time, as a span of a usual input.
// A code's two minutes have fewer samples than a limit's ten seconds.
func (t *task) toRead(run *run, goal sample.Time) sample.Time {
	// A rule across turbines has many inputs, and stands for as many tasks.
	const mostInputs, usualRate = 4, 100
	const longest = 30 * sample.Minute
	inputs := min(float64(min(len(run.inputs), mostInputs)), t.rate/usualRate)
	return sample.Time(min(float64(max(0, goal-run.done))*inputs, float64(longest/patience)))
}

// due returns the context for work that was asked for at some time. Those with least left to read go first, so a limit
// doesn't wait for an hour's mean. A long one is overtaken only for a while. The caller holds t.mu.
func (t *task) due(asked, left sample.Time) context.Context {
	if t.goesFirst() {
		left -= headStart
	} else if asked < t.ruleAlertedUntil {
		left -= headStart / 2
	}
	return sched.By(t.ctx, sched.Past, time.Unix(0, int64(asked+patience*left)))
}

// goesFirst reports whether an alert may wait for a task's work on the past: for its start, its confirmation or its end.
func (t *task) goesFirst() bool {
	return t.isSuspect() || t.front != nil && len(t.front.open)+len(t.front.changed) > 0
}

// reviewDue is due for a review's next step, which is hurried if the task comes to go first meanwhile.
func (t *task) reviewDue(v *review, goal sample.Time) context.Context {
	left := t.toRead(v.run, goal)
	ctx, job := sched.NewJob(t.due(v.asked, left))
	if t.hurryReview = nil; !t.goesFirst() {
		t.hurryReview = func() {
			first := t.due(v.asked, left)
			job.Raise(first)
			v.ride.raise(first)
		}
	}
	return ctx
}

// catchUpDue is due for the front. One that is suspect is live work, since a live alert may wait for it, unless it has much to read.
func (t *task) catchUpDue(front *run, asked sample.Time) context.Context {
	goal := min(sample.Now(), t.until)
	ctx := t.due(asked, t.toRead(front, goal))
	if t.isSuspect() && t.rate*(goal-front.done).Seconds() <= 4*stepSamples {
		return sched.By(ctx, sched.Live, time.Unix(0, int64(asked)))
	}
	return ctx
}

func (t *task) isSuspect() bool {
	if t.isGlimpsed.Swap(false) {
		t.suspectUntil = sample.Now() + suspectFor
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
	if t.hurryReview != nil && t.goesFirst() {
		t.hurryReview()
		t.hurryReview = nil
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
