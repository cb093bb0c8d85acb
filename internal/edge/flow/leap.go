package flow

import (
	"slices"

	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

// A task can't sleep through a backlog, since it is behind, and must note that the samples' times are unverified.
// But if it is hollow, it leaps over what is even as one that has slept does. All this needs t.mu held.

// shortestLeap is twice what a task works through after one.
const shortestLeap = 2 * plan.Stale

// mayLeap reports whether the task is far behind its channels, and their samples could change nothing in its stages.
func (t *task) mayLeap() bool {
	if t.rest == nil || t.rest.hollowFrom == 0 {
		return false
	}
	evenSince := t.front.done - t.settling
	for i := range t.channels {
		in, c := &t.channels[i], t.channels[i].channel
		c.mu.Lock()
		may := c.head >= t.front.done+shortestLeap && in.tape == c.tape && c.gappedAt <= evenSince && (!in.gates || c.survey.Changed <= evenSince)
		if c.mu.Unlock(); !may {
			return false
		}
	}
	isSettled := false
	return t.front.guard.Do(func() { isSettled = t.front.stages.IsSettled() }) && isSettled
}

// leap takes the early pushes as far as all inputs have them, and works through only the last few seconds.
func (t *task) leap() {
	front, to := t.front, sample.Forever
	for i := range t.channels {
		end := front.cursors[i]
		if early := t.channels[i].early; len(early) > 0 && early[0].Span.From <= end {
			end = max(end, early[len(early)-1].Span.To)
		}
		to = min(to, end)
	}
	if to < front.done+shortestLeap {
		return
	}
	for i := range t.channels {
		in, n := &t.channels[i], 0
		for ; front.cursors[i] < to; n++ {
			front.noteTimings(t.inputs[i], in.early[n])
			front.cursors[i] = max(front.cursors[i], in.early[n].Span.To)
		}
		in.early = slices.Delete(in.early, 0, n)
	}
	t.leapTo(front.done, to)
}

// leapTo brings a hollow front's stages from one time to another, with what the tapes have up to its cursors.
func (t *task) leapTo(at, to sample.Time) {
	front, from := t.front, max(at, to-plan.Stale)
	front.done = to
	front.guard.Do(func() {
		front.stages.Leap(from)
		t.replayTapes(front.stages, from)
	})
}
