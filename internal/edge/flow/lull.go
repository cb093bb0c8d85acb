package flow

import (
	"sync"

	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/rule/stage"
	"github.com/windsnap/windsnap/internal/sample"
)

// A task that rests or dozes needs no push that could not wake it, so a source stage on its own edge may gather those (edge/source/lull.go).
// Nor does one that is catching up, but for a value that would make it suspect. Otherwise live samples would cost the more, the more tasks were behind.

// dozeMargin is how long before a "for" could run out a dozing task has its pushes as they come.
const dozeMargin = sample.Second

// Lull returns what the readers of a group can do without. EndLull is called if that changes.
func (r *Runner) Lull(g sample.Group) series.Lull {
	channels, lull := *r.channels.Load(), series.Lull{Until: sample.Forever, Values: stage.AllValues()}
	for _, forSilence := range [...]bool{false, true} {
		if c := channels[channelID{Group: g, forSilence: forSilence}]; c != nil && !c.narrow(&lull) {
			return series.Lull{}
		}
	}
	return lull
}

// narrow cuts a lull down to what the channel's readers allow, and reports whether any is left.
func (c *channel) narrow(lull *series.Lull) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.ahead != nil {
		return false
	}
	readers, isGuarded := c.awake, c.hasSleepers()
	if len(c.gauged) > 0 {
		readers = c.readers
	}
	c.isLulled = true // Before it looks at the tasks, which may change at any time.
	lately := sync.OnceValue(func() stage.Range { return c.whole.valuesSince(0) })
	for _, r := range readers {
		switch t := r.task; {
		case r.guard == &c.whole:
			isGuarded = true
		case t.isCatchingUp.Load() && (t.calm == nil || !r.tests):
		case t.isCatchingUp.Load() && t.calm.Holds(lately()):
			lull.Values = lull.Values.Clip(lately())
		default:
			if lull.Until = min(lull.Until, sample.Time(t.dozesThrough.Load())-dozeMargin); lull.Until <= c.head {
				c.isLulled = false
				return false
			}
		}
	}
	if isGuarded {
		lull.Values = lull.Values.Clip(c.whole.safe)
	}
	return true
}

// endLull needs the channel's mutex held.
func (c *channel) endLull(g sample.Group) {
	if c.isLulled {
		c.isLulled = false
		c.runner.EndLull(g)
	}
}

// doze notes how far the task can have nothing to say, whatever its input, or zero. It needs t.mu held.
func (t *task) doze(through sample.Time) {
	if was := t.dozesThrough.Swap(int64(through)); int64(through) < was {
		t.endLulls()
	}
}

// setFetching notes whether the task is catching up. It needs t.mu held.
func (t *task) setFetching(is bool) {
	if t.fetching = is; t.isCatchingUp.Swap(is) && !is && t.isReading {
		t.endLulls()
	}
}

func (t *task) endLulls() {
	for i := range t.channels {
		c := t.channels[i].channel
		c.mu.Lock()
		c.endLull(t.inputs[i])
		c.mu.Unlock()
	}
}
