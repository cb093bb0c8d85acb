package series

import (
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

const (
	// A source that has gained more than gainsNothing on the clock is sending a backlog.
	gainsNothing = 500 * sample.Millisecond
	// leastSetBack is the least by which a fast clock's samples come later, once it has been set back.
	leastSetBack = mostAhead * 3 / 4
	// mostJumps bounds what is remembered of a source that is never live.
	mostJumps = 64
)

// course follows the farm times of one sensor's samples, or of one gateway's signs of life, as they arrive.
// It knows the three things after which a Correction may move them.
type course struct {
	period sample.Time
	newest sample.Time
	steps  [2]sample.Time // The last pauses in its times, or zero.
	offset sample.Time

	// jumps is the pauses that may hide a step forward, less what has since come for them.
	jumps sample.Spans
	// redated says that its offset has changed, which may prove a mistake, or apply to earlier samples too.
	redated bool
	// lateSince is when its fast clock's samples began to come later than usual, as they do after a step back.
	lateSince, usualLag sample.Time

	// doubted is where the first of those happened. It is empty once they have all been settled.
	doubted  sample.Span
	leastLag sample.Time // Since the last of them.
	slots    []slotLag   // The last few.
	draining bool        // It has gained on the clock, and is still well behind.
	// awaited says that the group's present wait is for it. Snapshots wait for it until heldUntil.
	awaited   bool
	heldUntil sample.Time
}

// arrival is what one entry has of a source under one offset: some spans, by rising time.
type arrival struct {
	spans      []sample.Span
	offset, at sample.Time
}

// finding is what an arrival has shown of its source. Each includes those before it.
type finding int

const (
	nothingNew finding = iota
	stillDoubted
	backlogMoves // Snapshots had better wait, in case there is more.
)

func (c *course) add(a arrival) finding {
	all := a.spans[0].Hull(a.spans[len(a.spans)-1])
	before, lag := c.newest, a.at-all.To
	shown := c.addOffset(a.offset, all)
	fills := c.jumps.Meets(all)
	for _, span := range a.spans {
		shown = max(shown, c.addSpan(span, lag))
	}
	switch {
	case all.To > before:
		shown = max(shown, c.addPace(a.at, lag), c.addLateness(a.at, lag, all))
	case fills && c.offset < 0:
		shown = max(shown, backlogMoves)
	case all.To < before && !fills && lag > c.usualLag+leastSetBack:
		shown = max(shown, c.addLateness(a.at, lag, all))
	}
	if len(c.jumps) == 0 && !c.redated && c.lateSince == 0 {
		c.doubted = sample.Span{}
	}
	return shown
}

func (c *course) addOffset(offset sample.Time, span sample.Span) finding {
	was := c.offset
	c.offset = offset
	if offset == was || min(offset, was) >= 0 || c.newest == 0 { // An admin's word moves nothing.
		return nothingNew
	}
	c.redated, c.usualLag, c.slots = true, 0, nil
	c.doubt(sample.Span{From: max(min(c.newest, span.From), span.From-sample.Hour), To: span.To})
	return backlogMoves
}

func (c *course) addSpan(span sample.Span, lag sample.Time) finding {
	if span.To <= c.newest {
		c.fill(span)
		return nothingNew
	}
	pause, shown := span.From-c.newest, nothingNew
	if c.newest == 0 && lag > mostAhead || c.newest != 0 && pause > c.longestPause() {
		shown = backlogMoves
		if !c.doubted.Empty() && distance(lag, c.leastLag) <= gainsNothing {
			shown = stillDoubted // A sensor that keeps dropping out holds up no snapshot.
		}
		jump := sample.Span{From: max(c.newest, span.From-sample.Hour), To: span.From}
		c.jumps, c.leastLag = append(c.jumps[max(0, len(c.jumps)-mostJumps):], jump), lag
		c.doubt(jump)
	}
	if c.newest != 0 {
		c.steps = [2]sample.Time{max(1, pause), c.steps[0]}
	}
	c.newest = span.To
	return shown
}

// fill takes what comes out of order. If that leaves no jump, the source's times were unbroken after all.
func (c *course) fill(span sample.Span) {
	if c.jumps.Meets(span) {
		c.jumps = slices.DeleteFunc(c.jumps.Minus(sample.Spans{span}), func(s sample.Span) bool { return s.Len() <= c.longestPause() })
	}
}

// longestPause is the longest that hides no step, at the declared pace or, if the source is slower, at its own.
func (c *course) longestPause() sample.Time {
	pace := slowestPace
	for _, step := range c.steps {
		if step != 0 {
			pace = min(pace, step)
		}
	}
	return longestInRun(max(c.period, pace))
}

func (c *course) doubt(span sample.Span) {
	if c.doubted.Empty() {
		c.doubted, c.draining, c.heldUntil, c.slots = span, false, 0, c.slots[:0]
	}
	c.doubted.From = min(c.doubted.From, span.From)
}

// addPace takes the lag of a source's newest time.
func (c *course) addPace(arrived, lag sample.Time) finding {
	const mostSlots = 4
	if c.doubted.Empty() {
		return nothingNew
	}
	if n := len(c.slots); n == 0 || c.slots[n-1].number < arrived/slotLength {
		c.slots = append(c.slots[max(0, n+1-mostSlots):], slotLag{number: arrived / slotLength, lag: lag})
	}
	last := &c.slots[len(c.slots)-1]
	last.lag, last.reached = min(last.lag, lag), c.newest
	if lag >= c.leastLag-gainsNothing {
		return nothingNew
	}
	c.leastLag, c.draining = lag, lag > mostAhead+c.period
	return backlogMoves
}

// addLateness looks for a step back. One sample that is on time under a fast clock's offset shows that there was none.
func (c *course) addLateness(arrived, lag sample.Time, span sample.Span) finding {
	if c.offset >= 0 || lag <= c.usualLag+leastSetBack {
		c.lateSince, c.usualLag = 0, min(c.usualLag, max(0, lag))
		return nothingNew
	}
	if c.lateSince == 0 {
		c.lateSince, c.leastLag = arrived, lag
	}
	c.doubt(sample.Span{From: span.From, To: arrived})
	return backlogMoves
}

// holdsFor returns how long snapshots should wait for more, once its backlog has moved on.
func (c *course) holdsFor() sample.Time {
	switch {
	case c.draining:
		return alertsWait
	case c.redated: // If that was a mistake, the offset changes back when the gateway next sends.
		return records.Briefly
	}
	return recordsWait
}

// settle ends the doubts since which the source has kept pace with the clock, by the test that keeps a Correction from moving its samples.
// Later jumps stay. Some sources are never without one.
func (c *course) settle(now sample.Time) {
	past := slices.DeleteFunc(slices.Clone(c.slots), func(s slotLag) bool { return s.number >= now/slotLength })
	mayBeSetBack := c.lateSince != 0 && now-c.lateSince < records.Briefly // An edge may take that long to see a step.
	from, isLive := keepsPace(past)
	if !isLive || mayBeSetBack {
		return
	}
	if c.lateSince != 0 {
		c.usualLag = past[len(past)-1].lag
	}
	later, slots := slices.DeleteFunc(c.jumps, func(jump sample.Span) bool { return jump.To < from.reached }), c.slots
	c.forgetDoubt()
	if len(later) > 0 {
		c.jumps, c.doubted, c.slots = later, later[0], slots
	}
}

func (c *course) forgetDoubt() {
	c.jumps, c.redated, c.lateSince, c.doubted, c.slots = nil, false, 0, sample.Span{}, nil
}
