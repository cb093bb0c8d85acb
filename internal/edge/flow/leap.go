package flow

import (
	"cmp"
	"slices"

	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

// A task can't sleep through a backlog, since it is behind, and must note that the samples' times are unverified.
// But if it is hollow, it leaps over what is even as one that has slept does. Its stages stay where they were for as long
// as the backlog goes on, and then work through only the last few seconds. All this needs t.mu held.

// shortestLeap is twice what a task works through after one.
const shortestLeap = 2 * plan.Stale

// mayLeap reports whether the task is far behind its channels or a backlog is coming, and their samples could change nothing in its stages.
func (t *task) mayLeap() (may, isComing bool) {
	if t.rest == nil || t.rest.hollowFrom == 0 {
		return false, false
	}
	evenSince, isFar := t.front.done-t.settling, true
	for i := range t.channels {
		in, c := &t.channels[i], t.channels[i].channel
		c.mu.Lock()
		isEven := in.tape == c.tape && c.gappedAt <= evenSince && (!in.gates || c.survey.Changed <= evenSince)
		isFar, isComing = isFar && c.head >= t.front.done+shortestLeap, isComing || c.ahead != nil && !c.isQuiet()
		if c.mu.Unlock(); !isEven {
			return false, false
		}
	}
	isSettled := false
	may = (isFar || isComing) && t.front.guard.Do(func() { isSettled = t.front.stages.IsSettled() }) && isSettled
	return may, may && isComing
}

// leap takes the early pushes as far as all inputs have them, and gives the stages nothing.
func (t *task) leap() {
	front, to := t.front, sample.Forever
	for i := range t.channels {
		end := front.cursors[i]
		if early := t.channels[i].early; len(early) > 0 && early[0].Span.From <= end {
			end = max(end, early[len(early)-1].Span.To)
		}
		to = min(to, end)
	}
	if to <= front.done {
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
	t.rest.leaptFrom, front.done = cmp.Or(t.rest.leaptFrom, front.done), to
}

// land brings the stages to where the front has leapt, if it has.
func (t *task) land() {
	if t.rest != nil && t.rest.leaptFrom != 0 {
		t.leapTo(t.rest.leaptFrom, t.front.done)
		t.rest.leaptFrom = 0
	}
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
