package flow

import (
	"context"
	"fmt"
	"time"

	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/rule/stage"
	"github.com/windsnap/windsnap/internal/sample"
)

// After a failover or a backlog, hundreds of tasks must read their past, and nearly all will find nothing. So each first
// peeks at the samples that it has not judged, which costs far less than filling its windows. If they lie inside its limits,
// its work is done at leisure, a few tasks at a time, unless something comes that doesn't. This changes only the order of work.

const (
	// crowd is how many catch-ups and reviews go on before any more peek first.
	crowd = 16
	// longestLeisure ends the turn of work that is long, or is waiting for a source stage.
	longestLeisure = time.Second
	// longestPeek bounds the span of one.
	longestPeek = 10 * sample.Minute
	suspectFor  = 30 * sample.Second
	// A review at leisure waits while the farm is behind any gateway, for up to backlogPatience.
	backlogPatience = sample.Minute
)

// leisure is what says whether a task's work on the past can wait. Its task's mutex guards it.
type leisure struct {
	// alertedAt is when its last alert began or ended. Until suspectUntil, it counts as having samples that may raise one.
	alertedAt, suspectUntil sample.Time
	// peeked is the late spans whose samples lie inside its limits.
	peeked              sample.Spans
	toCatchUp, toReview *chore // Nil unless it is put off.
	// askAgain ends the waits of a catch-up's step that has no head start. It is nil at other times.
	askAgain context.CancelFunc
}

// chore is a catch-up or a review that is put off.
type chore struct {
	// unseen returns what it must peek at now, and isDue whether it is worth a turn. They need the task's mutex.
	unseen func() sample.Span
	isDue  func() bool
	wake   context.CancelFunc
	wasDue bool
}

func (t *task) noteAlerts(farm *state.State) {
	if alerts := farm.Tasks[t.slot].Alerts; len(alerts) > 0 {
		last := farm.Alerts[alerts[len(alerts)-1].ID]
		t.alertedAt = max(last.Time+plan.After, last.Cleared)
	}
}

// succeed takes the task that has had the slot on this edge until now, or nil. When a quorum returns, every
// task judges the whole outage again, but only those whose stand-ins lacked input are likely to find news.
func (t *task) succeed(standIn *task) {
	if standIn != nil && standIn.hasLacked.Load() {
		t.suspectUntil = sample.Now() + suspectFor
	}
}

// seemsQuiet reports whether a task has no alert to see to, and no sign of one. The caller holds t.mu.
func (t *task) seemsQuiet() bool {
	front := t.front
	if t.calm == nil || front == nil || !t.isReading || len(front.open)+len(front.changed) > 0 || sample.Now() < t.suspectUntil {
		return false
	}
	if t.suspectsPushes() {
		return false
	}
	from := max(front.since, front.done)
	if len(t.dirty) > 0 {
		from = min(from, t.dirty[0].From)
	}
	return t.alertedAt < from
}

// suspectsPushes makes a task suspect if its channels have brought, beyond its front, samples outside its limits. The caller holds t.mu.
func (t *task) suspectsPushes() bool {
	if t.calm == nil || t.front == nil || !t.isReading {
		return false
	}
	for i := range t.channels {
		if t.uses[i].tests && !t.calm.Holds(t.channels[i].pushedValues(max(t.front.since, t.front.done))) {
			t.suspectUntil = sample.Now() + suspectFor
			return true
		}
	}
	return false
}

// pushedValues returns the range of what the channel has brought since some time.
func (r *reader) pushedValues(since sample.Time) stage.Range {
	r.channel.mu.Lock()
	defer r.channel.mu.Unlock()
	return r.channel.whole.valuesSince(since)
}

// tapedFrom returns the start of the channel's unbroken pushes, or sample.Forever.
func (r *reader) tapedFrom() sample.Time {
	r.channel.mu.Lock()
	defer r.channel.mu.Unlock()
	if r.channel.tape == nil {
		return sample.Forever
	}
	return r.channel.tape.span.From
}

// nudge wakes those of a task's chores that have something to do, and a catch-up that has become urgent. The caller holds t.mu.
func (t *task) nudge() {
	if t.askAgain != nil && t.suspectsPushes() {
		t.askAgain()
	}
	for _, c := range [...]*chore{t.toCatchUp, t.toReview} {
		if c != nil && c.wake != nil && (!t.seemsQuiet() || !c.unseen().Empty() || c.isDue() != c.wasDue) {
			c.wake()
		}
	}
}

// putsOffCatchUp is for the start of one. If it reports true, call catchUpAtLeisure. The caller holds t.mu.
func (r *Runner) putsOffCatchUp(t *task) bool {
	if r.onThePast.Load() < crowd || !t.seemsQuiet() {
		return false
	}
	from := max(t.front.since, t.front.done)
	t.toCatchUp = &chore{isDue: func() bool { return true }, unseen: func() sample.Span {
		unpushed := sample.Span{From: from}
		for i := range t.channels {
			if t.uses[i].tests {
				unpushed.To = max(unpushed.To, t.channels[i].tapedFrom())
			}
		}
		if unpushed.To == sample.Forever { // Its source stage is not ready.
			return sample.Span{}
		}
		return unpushed
	}}
	return true
}

func (r *Runner) catchUpAtLeisure(t *task, catchUp func()) {
	t.mu.Lock()
	c := t.toCatchUp
	t.mu.Unlock()
	defer r.awaitLeisure(t, c, int64(t.warmUp), func(sample.Span) { c.unseen = func() sample.Span { return sample.Span{} } })()
	t.mu.Lock()
	t.toCatchUp = nil
	t.mu.Unlock()
	catchUp()
}

// putsOffReview has a task's next review made at leisure, if it can be, and reports whether it has. The caller holds t.mu.
func (r *Runner) putsOffReview(t *task) bool {
	if r.onThePast.Load() < crowd || !t.seemsQuiet() {
		return false
	}
	began := sample.Now()
	t.toReview = &chore{
		isDue: func() bool { return sample.Now() > began+backlogPatience || len(*r.unread.Load()) == 0 },
		unseen: func() sample.Span {
			if left := t.dirty.Minus(t.peeked); len(left) > 0 && sample.Now() >= t.reviewAt {
				return left[0].Hull(left[len(left)-1])
			}
			return sample.Span{}
		},
	}
	c := t.toReview
	r.goOnThePast(func() {
		defer r.awaitLeisure(t, c, int64(began+t.warmUp), func(span sample.Span) {
			t.peeked, t.reviewAt = t.peeked.Add(span), sample.Now()+longestRest/2
		})()
		var build func() *review
		r.withTask(t, func(farm *state.State, _ *state.Task) { build = r.beginReview(t, farm) })
		t.mu.Lock()
		t.toReview = nil
		t.mu.Unlock()
		if build != nil {
			r.review(t, build)
		}
	})
	return true
}

// awaitLeisure returns when a chore has its turn, or can wait no longer. Call the result when it is done.
// peeking is given each span that it is about to peek at, under the task's mutex.
func (r *Runner) awaitLeisure(t *task, c *chore, rank int64, peeking func(sample.Span)) (leave func()) {
	for t.ctx.Err() == nil {
		t.mu.Lock()
		if !t.seemsQuiet() {
			t.mu.Unlock()
			break
		}
		if span := c.unseen(); !span.Empty() {
			peeking(span)
			t.mu.Unlock()
			r.peek(t, span)
			continue
		}
		ctx, wake := context.WithCancel(t.ctx)
		isDue := c.isDue()
		c.wake, c.wasDue = wake, isDue
		t.mu.Unlock()
		if !isDue {
			<-ctx.Done()
		}
		leave, hasTurn := r.leisurely.TakeFor(ctx, rank, longestLeisure)
		if wake(); hasTurn {
			return leave
		}
	}
	return func() {}
}

// peek makes a task suspect unless it finds all the samples of a span inside its limits.
func (r *Runner) peek(t *task, span sample.Span) {
	span.To = min(span.To, sample.Now())
	rank, step := int64(sample.Now()+patience*(span.Len()+t.warmUp)), strideOf(t.rate).usual
	isCalm := span.Len() <= longestPeek
	for i, g := range t.inputs {
		for from := span.From; isCalm && t.uses[i].tests && from < span.To; from += step {
			isCalm = r.isCalmOn(t, g, sample.Span{From: from, To: min(span.To, from+step)}, rank)
		}
	}
	if !isCalm {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.suspectUntil, t.peeked, t.reviewAt = sample.Now()+suspectFor, nil, 0
		t.nudge()
	}
}

// isCalmOn shares its peek with the group's other readers.
func (r *Runner) isCalmOn(t *task, g sample.Group, span sample.Span, rank int64) bool {
	listed := r.listed.Load()
	values, err, _ := r.peeks.Do(fmt.Sprint(g, int64(span.From), int64(span.To), listed), func() (any, error) {
		if !r.fetches.Take(r.ctx, rank) {
			return nil, r.ctx.Err()
		}
		defer r.fetches.Leave()
		return r.farm.Peek(r.ctx, g, span, listed)
	})
	return err == nil && t.ctx.Err() == nil && t.calm.Holds(values.(stage.Range))
}

// goOnThePast starts a catch-up or a review.
func (r *Runner) goOnThePast(work func()) {
	r.onThePast.Add(1)
	r.work.Go(func() {
		defer r.onThePast.Add(-1)
		work()
	})
}

// headStart puts a task whose samples are known to be suspect ahead of those that have yet to peek, or can't. The caller holds t.mu.
func (t *task) headStart() int64 {
	if sample.Now() < t.suspectUntil {
		return int64(patience * 2 * farBehind)
	}
	return 0
}
