package client

import (
	"sync/atomic"
	"time"

	"github.com/windsnap/windsnap/internal/net/batchproto"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

const (
	// clockNoise is the least change that counts as a step.
	clockNoise = 5 * sample.Millisecond
	// stepShows is how long a small step back may take to show in the samples.
	stepShows = 5 * sample.Second
	// stepSlack is how much further back than a step a sample may lie, and still be put down to it. Times may be rounded.
	stepSlack = sample.Second
)

// farmClock ties the edges' clocks to this process's monotonic one.
type farmClock struct {
	started time.Time
	ahead   atomic.Int64 // Farm time minus uptime.
}

func (c *farmClock) uptime() sample.Time { return sample.Time(time.Since(c.started)) }

// sourceClock turns source time into farm time. The offset comes from clock readings
// alone, so replayed samples cannot move it. Samples only show where a step falls.
type sourceClock struct {
	read func() time.Time
	farm *farmClock

	now         sample.Time  // The last reading.
	skew        sample.Time  // Source time minus uptime, as the samples now being added have it.
	steppedBack sample.Time  // The uptime until which a small step back may still show.
	backBy      sample.Time  // The size of those that may.
	oldNow      sample.Time  // The last reading, as the clock would give it without a step that the samples have yet to show.
	lag         sample.Time  // How far the highest sample was behind that, when it came.
	oldEnd      sample.Time  // After a larger step back, the latest source time that the clock can have given before it.
	leaps       sample.Spans // The source times, not yet flushed, between two readings with a small step forward.
	target      sample.Time  // The offset to use as soon as farm time would still rise.
	offset      sample.Time  // The last batch's.
	unbroken    sample.Time  // The offset with which farm time would carry straight on.

	flushed, highest sample.Time // Source times since the last step; zero for none.
	floor            sample.Time // The earliest source time that the last step explains.
	sealed           sample.Time // The farm time at which the last batch ended.
	silent           bool        // The source had nothing between sealed and flushed.
}

// measure reads the clock, and returns the skew that it shows.
func (c *sourceClock) measure() sample.Time {
	for try := 0; ; try++ {
		before := c.farm.uptime()
		c.now = sample.At(c.read())
		if c.farm.uptime()-before < clockNoise/2 || try == 3 {
			return c.now - before
		}
	}
}

// start begins a stretch of source time that has no step in it.
func (c *sourceClock) start() {
	c.skew, c.steppedBack, c.flushed, c.highest = c.measure(), 0, 0, 0
	c.oldNow, c.oldEnd, c.leaps = c.now, sample.Forever, nil
}

// step begins the stretch after a step, and changes the offset by the step's size, so that
// farm time carries straight on. A new measurement could move a sample later, out of the
// end of a window, where it would seem never to have been sent. So it also rounds down.
func (c *sourceClock) step() {
	c.unbroken += c.smallSteps() // The skew has those already.
	before, floor := c.skew, max(c.floor, c.flushed-stepSlack)-c.smallSteps()
	c.start()
	c.floor = floor + c.skew - before
	c.unbroken += before - c.skew
	c.target += before - c.skew
	c.target -= (c.target%sample.Millisecond + sample.Millisecond) % sample.Millisecond
	if within(sample.Time(c.farm.ahead.Load())-c.skew, batchproto.ClockTolerance) {
		c.target = 0 // The clock has been put right.
	}
	c.aim()
}

// aim changes the target only when it is plainly wrong.
func (c *sourceClock) aim() {
	needed := sample.Time(c.farm.ahead.Load()) - c.skew
	switch {
	case within(needed-c.target, batchproto.ClockTolerance):
	case within(needed, batchproto.ClockTolerance):
		c.target = 0
	default:
		c.target = sample.Time(time.Duration(needed).Round(time.Millisecond))
	}
}

func within(d, limit sample.Time) bool { return -limit <= d && d <= limit }

// limit is the latest source time that raises no question about the clock.
func (c *sourceClock) limit() sample.Time {
	return min(c.highest, c.now, c.oldEnd) + batchproto.ClockTolerance
}

// follow takes in drift and small steps, and returns the size of any larger step.
func (c *sourceClock) follow() sample.Time {
	last := c.now
	change := c.measure() - c.skew
	c.oldNow = c.now - change
	if change < -batchproto.ClockTolerance {
		c.oldEnd = min(c.oldEnd, c.oldNow)
		return change
	}
	c.oldEnd = sample.Forever
	if change > batchproto.ClockTolerance {
		return change
	}
	if c.skew += change; change < -clockNoise {
		c.backBy = c.smallSteps() - change
		c.steppedBack = c.farm.uptime() + stepShows
	}
	if change > clockNoise {
		c.leaps = c.leaps.Add(sample.Span{From: last, To: c.now})
	}
	return 0
}

// smallSteps returns how far back the small steps go that may still show.
func (c *sourceClock) smallSteps() sample.Time {
	if c.farm.uptime() >= c.steppedBack {
		return 0
	}
	return c.backBy
}

// stepped reports whether the clock explains samples that jump back by so much, or else forwards to a time.
func (c *sourceClock) stepped(back, to sample.Time) bool {
	step := c.follow()
	if back > 0 {
		measured := c.smallSteps() + max(0, -step)
		return measured > 0 && back <= measured+stepSlack
	}
	return step > 0 || step < 0 && (c.highest == 0 || c.followsStepBack(to))
}

// followsStepBack reports whether a pause has hidden a step back. That is so if the old clock never showed a time,
// or it is the present one or lags that as the source did, and is not what the source's lag leads to on the old clock.
func (c *sourceClock) followsStepBack(t sample.Time) bool {
	if t > c.now+batchproto.ClockTolerance {
		return false
	}
	keepsItsLag := within(c.oldNow-t-c.lag, batchproto.ClockTolerance)
	isPresent := t >= c.now-batchproto.ClockTolerance || within(c.now-t-c.lag, batchproto.ClockTolerance)
	return t > c.oldEnd+batchproto.ClockTolerance || isPresent && !keepsItsLag
}

// reach takes a source time that has been admitted.
func (c *sourceClock) reach(t sample.Time) {
	if t > c.highest {
		c.highest, c.lag = t, c.oldNow-t
	}
}

// seal ends a batch whose samples lie between two source times, and gives its offset. The clock has just been followed, and aimed.
func (c *sourceClock) seal(earliest, through sample.Time) (batchproto.Batch, sample.Time) {
	c.offset = max(c.slewed(through), c.sealed+1-earliest)
	c.unbroken = c.offset
	b := batchproto.Batch{Span: sample.Span{From: c.sealed, To: through + c.offset}}
	if c.silent || c.sealed == 0 {
		from := earliest - 1
		if c.flushed != 0 {
			from = c.flushed
		}
		b.Before, b.Span.From = records.SourceSilent, max(c.sealed, from+c.offset)
	}
	b.Timing = c.timingOf(sample.Span{From: b.Span.From - c.offset, To: through})
	c.leaps = c.leaps.Clip(sample.Span{From: through, To: sample.Forever})
	c.flushed, c.sealed, c.silent = through, b.Span.To, false
	return b, c.offset
}

// slewed returns the offset for a batch up to some source time. A small correction backwards is spread out,
// since farm time must rise: made at once, it would squeeze that much of the samples into an instant.
func (c *sourceClock) slewed(through sample.Time) sample.Time {
	const share, mostSlewed = 10, batchproto.ClockTolerance + sample.Second
	if left := c.unbroken - c.target; c.sealed == 0 || left <= clockNoise || left > mostSlewed {
		return c.target
	}
	if c.flushed == 0 {
		return c.unbroken
	}
	return max(c.target, c.unbroken-(through-c.flushed)/share)
}

// timingOf returns what the farm must know of the clock in a span of source time, if anything.
func (c *sourceClock) timingOf(span sample.Span) records.Timing {
	switch {
	case c.oldEnd != sample.Forever && span.From <= c.now+batchproto.ClockTolerance:
		return records.Unverified // The clock has shown these times both before a step back and since.
	case c.leaps.Meets(span):
		return records.Stepped
	}
	return ""
}
