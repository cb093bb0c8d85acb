package flow

import (
	"github.com/windsnap/windsnap/internal/rule/stage"
	"github.com/windsnap/windsnap/internal/sample"
)

// A backlog is listed a second at a time, and a review reads its warm-up on both sides, however short its span. Nearly all reviews find nothing.
// So a task that has no cause to expect an alert lets the backlog gather, and judges it once, after the other tasks. That changes only when it does.

const (
	// A review gathers for longestGather at most, in case what was glimpsed has misled it.
	longestGather = 30 * sample.Second
	// listedAround is about how far a late span reaches beyond its samples.
	listedAround = 5 * sample.Second
)

// trickle is what a task knows of a backlog that is coming in. Its mutex guards it, and its methods here need that.
type trickle struct {
	// listedAt is when an old span of its input was last listed. More are expected until moreUntil.
	listedAt, moreUntil sample.Time
	// harmless is the late spans in which it expects no alert, until they have been reviewed. It has had dirty ones since dirtySince.
	harmless   sample.Spans
	dirtySince sample.Time
	// Its last review ended at one time, and had to leave what lay beyond another.
	leftAt, leftFrom sample.Time
}

// noteListed takes a late span of its input, before that is dirty.
func (t *task) noteListed(span sample.Span) {
	now, listed := sample.Now(), sample.Spans{}.Add(span)
	if len(t.dirty) == 0 {
		t.dirtySince = now
	}
	if t.seemsHarmless(span) {
		t.harmless = t.harmless.Union(listed.Minus(t.dirty))
	} else {
		t.harmless = t.harmless.Minus(listed)
	}
	switch {
	case span.From > now-2*comesWithin: // It is no backlog's, or that has ended.
	case now-t.listedAt > comesWithin:
		t.listedAt = now
	case now-t.listedAt > comesWithin/10: // Otherwise they are of one report.
		t.listedAt, t.moreUntil = now, now+comesWithin
	}
}

func (t *task) seemsHarmless(span sample.Span) bool {
	switch {
	case t.front == nil || !t.isReading:
		return false
	case t.testsSilence: // To be heard raises no silence, unless the farm may have been deaf then.
		return t.testsOnlySilence() && !t.wasBlind(span) && !t.front.holes.lostIn(span)
	case t.calm == nil:
		return false
	}
	var seen sample.Spans
	for i := range t.channels {
		spans, values := t.channels[i].channel.lateSoFar()
		if t.uses[i].gates || !t.calm.Holds(values) {
			return false
		}
		seen = seen.Union(spans)
	}
	return seen.Covers(span) // Otherwise another edge has logged it.
}

// expectsNothing reports whether no alert is likely to wait for any of its reviews.
func (t *task) expectsNothing() bool {
	return len(t.dirty.Add(t.reviewing).Minus(t.harmless)) == 0 && !t.goesFirst()
}

// gathers reports whether the next review should wait for more of a backlog.
func (t *task) gathers() bool {
	return sample.Now() < min(t.moreUntil, t.dirtySince+longestGather) && t.expectsNothing()
}

// leaveRest takes the part of a review's span that lay beyond the front, as that review ends.
func (t *task) leaveRest(rest sample.Span) {
	if t.leftAt = 0; !rest.Empty() {
		t.dirty, t.leftAt, t.leftFrom = t.dirty.Add(rest), sample.Now(), rest.From
	}
	t.harmless, t.dirtySince = t.harmless.Minus(t.harmless.Minus(t.dirty)), sample.Now()
}

// awaitsFront reports whether the next review should wait until the front has passed that. Otherwise each of its steps would have one.
func (t *task) awaitsFront() bool {
	first := t.dirty[0]
	return sample.Now() < t.leftAt+longestRest && first.From >= t.leftFrom && first.To > t.judgedThrough() && !t.goesFirst()
}

// glimpsed is what a channel has had late, since that last paused. The channel's mutex guards it.
type glimpsed struct {
	at     sample.Time
	spans  sample.Spans
	values stage.Range
}

func (c *channel) noteLate(span sample.Span, values stage.Range) {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := sample.Now()
	if now-c.late.at > comesWithin {
		c.late = glimpsed{values: stage.NoValues()}
	}
	span = sample.Span{From: span.From - listedAround, To: span.To + listedAround}
	c.late = glimpsed{now, c.late.spans.Add(span), c.late.values.Hull(values)}
}

func (c *channel) lateSoFar() (sample.Spans, stage.Range) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if sample.Now()-c.late.at > comesWithin {
		return nil, stage.NoValues()
	}
	return c.late.spans, c.late.values
}

// mayGather reports whether a range of values could show any reader to be calm, and no parked frontier spares those their reviews.
func (c *channel) mayGather() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.settling != 0 && c.ahead == nil
}
