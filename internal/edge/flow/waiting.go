package flow

import (
	"slices"

	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/rule/stage"
	"github.com/windsnap/windsnap/internal/sample"
)

// A channel whose source has gone quiet has two frontiers (edge/source/park.go). A task that rests waits with the parked one.
// It then gets a backlog as it does live samples, and needs no review. Its guard meanwhile checks all that the other brings,
// so waiting delays no alert. A task that may have something to say goes on with that other, and is reviewed.

// ahead is what a channel has brought beyond its parked frontier. The channel's mutex guards it.
type ahead struct {
	// stretches follow each other. Those with no samples are joined, so an outage of any length takes little memory.
	stretches []*series.Stretch
	from      sample.Time // Where it was parked.
	sampled   sample.Time // The end of the last that had samples.
	gauges    map[*guard]*stage.Gauge
}

// reached returns how far the channel has come by the clock.
func (a *ahead) reached() sample.Time { return a.stretches[len(a.stretches)-1].Span.To }

func (a *ahead) add(stretch *series.Stretch) {
	n := len(a.stretches)
	if len(stretch.Runs) > 0 {
		a.sampled = stretch.Span.To
	} else if n > 0 && len(a.stretches[n-1].Runs) == 0 {
		joined := *a.stretches[n-1] // Some readers may have that.
		joined.Span.To, joined.Holes = stretch.Span.To, slices.Clone(joined.Holes)
		for _, hole := range stretch.Holes {
			joined.Holes = appendHole(joined.Holes, hole)
		}
		joined.Caveats = slices.Clone(joined.Caveats).AddTimings(stretch.Caveats)
		a.stretches[n-1] = &joined
		return
	}
	a.stretches = append(a.stretches, stretch)
}

// recordAhead takes a push of the frontier that goes on by the clock.
func (c *channel) recordAhead(push *series.Stretch) {
	c.mu.Lock()
	defer c.mu.Unlock()
	stretch := new(*push)
	isFirst := c.ahead == nil || c.ahead.reached() != stretch.Span.From
	if isFirst {
		c.ahead = &ahead{from: stretch.Span.From, gauges: map[*guard]*stage.Gauge{}}
		c.stirIf(func(*reader) bool { return true })
	}
	wasLive := c.isLiveAhead()
	c.ahead.add(stretch)
	hasMissedSome := isFirst && c.head != stretch.Span.From
	if c.tape != nil {
		c.guardAhead(stretch)
	}
	for _, r := range c.awake {
		if r.goesOn = r.goesOn || hasMissedSome; hasMissedSome && r.guard != nil {
			c.rouse(r)
		}
		if r.goesOn {
			r.take(stretch)
		} else if r.guard == nil && (isFirst || !wasLive && c.isLiveAhead()) {
			c.runner.schedule(r.task)
		}
	}
}

// guardAhead rouses the readers that would not be calm, if they went on.
func (c *channel) guardAhead(stretch *series.Stretch) {
	if len(stretch.Runs) > 0 {
		survey := stage.NewSurvey(c.sensors, stretch.Span.From)
		c.rouseBeyond(&c.whole, survey.Take(stretch.Runs, stretch.Span.To))
	}
	if len(c.gauged) > 0 {
		c.sums.Take(stretch.Runs, c.sensors)
	}
	for _, g := range c.gauged {
		switch {
		case c.ahead.gauges[g] != nil:
		case c.tape.span.To == stretch.Span.From:
			c.ahead.gauges[g] = g.gauge.Clone()
		default:
			c.ahead.gauges[g] = stage.NewGauge(g.gauge.Scale, stretch.Span.From)
		}
		c.rouseBeyond(g, c.ahead.gauges[g].Take(&c.sums, stretch.Span))
	}
}

// followParked takes a push that is not ahead, and was or wasn't of the parked frontier.
func (c *channel) followParked(isParked bool) {
	if a := c.ahead; isParked && c.head < a.reached() {
		a.stretches = a.stretches[slices.IndexFunc(a.stretches, func(s *series.Stretch) bool { return s.Span.To > c.head }):]
		return
	}
	c.ahead = nil
	for _, r := range c.readers {
		r.goesOn = false
	}
}

// isLiveAhead reports whether the source has sent samples that the parked frontier has yet to reach.
func (c *channel) isLiveAhead() bool { return c.ahead.sampled > c.head }

// isQuiet reports whether the parked frontier has yet to move.
func (c *channel) isQuiet() bool { return c.head <= c.ahead.from }

// waits is what a task knows of its own waiting. Its mutex guards it, and all that follows needs that.
type waits struct {
	// wentOnThrough is how far it may have read other than in order: ahead of a parked frontier, or from another source stage.
	wentOnThrough sample.Time
	// sparedThrough is the end of the last late span that it has left to a parked frontier.
	sparedThrough sample.Time
	// deafThrough is how far earlier runs may have taken a hole for the farm's own.
	deafThrough  sample.Time
	sealsThrough sample.Time // A seal waits for it to get there.
}

// parking is how one input stands.
type parking struct {
	head, reached sample.Time
	// isHeld says that the task has been given only as far as head. That is quiet until its backlog begins.
	isHeld, isQuiet, isLiveAhead bool
}

func (r *reader) parking() parking {
	c := r.channel
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.ahead == nil {
		return parking{head: c.head, reached: c.head}
	}
	return parking{c.head, c.ahead.reached(), !r.goesOn, c.isQuiet(), c.isLiveAhead()}
}

// chooseFrontiers has the task go on with each input for which it can't wait, and reports whether there was any.
func (t *task) chooseFrontiers() (goesOn bool) {
	for i := range t.channels {
		if in := t.channels[i].parking(); in.isHeld && t.front != nil && !t.mayWait(i, in) {
			t.rouse()
			t.goOn(i)
			goesOn = true
		}
	}
	return goesOn
}

func (t *task) mayWait(input int, in parking) bool {
	front := t.front
	if t.isAcross() || t.until != sample.Forever {
		return false
	}
	isCalm := t.rest != nil && t.sealsThrough <= front.done && !t.dirty.Meets(sample.Span{From: front.done, To: sample.Forever})
	if !isCalm && (in.isQuiet || in.isLiveAhead) {
		return false
	}
	// What its other inputs bring waits too.
	for i := range t.channels {
		if i == input {
			continue
		}
		other := t.channels[i].parking()
		isLive := !other.isHeld || other.isLiveAhead
		if in.isQuiet && other.head > in.head+maxLead || !isCalm && t.uses[input].tests && isLive {
			return false
		}
	}
	return true
}

func (s *spec) isAcross() bool { return s.slot.Turbine == 0 || s.prefix != nil }

// goOn gives a task, which is awake, all that an input has ahead.
func (t *task) goOn(input int) {
	r := t.channels[input].reader
	c := r.channel
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.ahead == nil {
		return
	}
	r.goesOn, r.aheadThrough, r.unread = true, c.ahead.reached(), append(r.unread, c.ahead.stretches...)
	// Those lack what the parked frontier has yet to give.
	t.distrust(sample.Span{From: c.head, To: t.sparedThrough})
}

// isSpared reports whether the task need not judge a late span of its input again.
func (t *task) isSpared(late *state.Late) bool {
	front := t.front
	switch {
	case front == nil:
		return false
	case t.testsSilence:
		isDeaf := max(t.deafThrough, front.lostThrough) > late.Span.From || front.holes.lostIn(late.Span) || t.wasBlind(late.Span)
		if !late.Spares.Silence || !t.testsOnlySilence() || isDeaf {
			return false
		}
		t.staleThrough = max(t.staleThrough, late.Span.To)
		return true
	case late.Spares.ParkedBy == 0 || t.isAcross() || t.fetching || !t.reviewing.Empty():
		return false
	}
	for i, g := range t.raw {
		if g.Turbine == late.Turbine && late.Kinds.Has(g.Kind) && !t.waitsFor(i, late) {
			return false
		}
	}
	t.sparedThrough = max(t.sparedThrough, late.Span.To)
	return true
}

// waitsFor reports whether an input has come by parked pushes alone, from the start of a late span.
func (t *task) waitsFor(input int, late *state.Late) bool {
	r := t.channels[input].reader
	if r == nil || t.sources[input].tenure.Boot != late.Spares.ParkedBy {
		return false
	}
	r.channel.mu.Lock()
	defer r.channel.mu.Unlock()
	return !r.goesOn && late.Span.From >= max(r.aheadThrough, t.wentOnThrough, t.front.fetchedThrough)
}

// quietUntil returns how far the task would have come by the clock, if it waits for a source that is still quiet. It is otherwise zero.
func (t *task) quietUntil() sample.Time {
	if t.rest == nil || t.isAsleep() {
		return 0
	}
	until, isQuiet := sample.Forever, false
	for i := range t.channels {
		in := t.channels[i].parking()
		until, isQuiet = min(until, in.reached), isQuiet || in.isHeld && in.isQuiet
	}
	if !isQuiet || t.isRoused.Load() {
		return 0
	}
	return until
}

// waitedThrough is quietUntil for a waiver. A long outage then has the logs keep nothing for the task's sake.
func (t *task) waitedThrough() sample.Time {
	if t.secured < max(t.sparedThrough, t.front.done) {
		return 0
	}
	return t.quietUntil()
}
