package source

import (
	"slices"
	"time"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
)

const (
	// shortestSilence is over the time that gateways take to find another edge.
	shortestSilence = 3 * time.Second
	// roundsKept is for how many rounds a pause counts as usual. A round ends with the first arrival after shortestSilence.
	// So an outage is forgotten in seconds if its gateway sends often, and after a few messages if not.
	roundsKept = 4
	// missedSamples is how many of its intervals a sensor may be quiet for, however promptly it has come before.
	missedSamples = 3
)

// hearing tells when a sensor, or a group's gateways, have fallen silent. It learns how long they
// usually pause, since some send ten times a second and others once a minute.
type hearing struct {
	last       time.Time   // When a gateway was last heard.
	arrived    sample.Time // What was heard then arrived no earlier. A stage that is behind hears it much later.
	roundSoFar time.Duration
	pauses     [roundsKept]time.Duration // The longest of each round, latest first.
}

func (h *hearing) heard(now time.Time) {
	if !h.last.IsZero() {
		pause := now.Sub(h.last)
		h.pauses[0], h.roundSoFar = max(h.pauses[0], pause), h.roundSoFar+pause
	}
	if h.roundSoFar >= shortestSilence {
		copy(h.pauses[1:], h.pauses[:])
		h.pauses[0], h.roundSoFar = 0, 0
	}
	h.last = now
}

func (h *hearing) hears(now time.Time) bool {
	return now.Sub(h.last) < max(shortestSilence, 2*slices.Max(h.pauses[:]))
}

// hasStopped reports whether something periodic was heard here, and is now overdue.
func (h *hearing) hasStopped(now time.Time, period sample.Time) bool {
	return !h.last.IsZero() && !h.hears(now) && now.Sub(h.last) > time.Duration(missedSamples*period)
}

func (c *channel) hasStopped(now time.Time) bool { return c.hearing.hasStopped(now, c.shape.Period) }

// allSilent reports whether nothing has come lately, though something periodic was due.
func (s *Stages) allSilent(now time.Time) bool {
	var lastHeard time.Time
	for l := range s.each {
		if now.Sub(l.lastHeard) < shortestSilence {
			return false
		}
		if l.lastHeard.After(lastHeard) {
			lastHeard = l.lastHeard
		}
	}
	isAwaited := func(c *channel) bool {
		return !c.shape.OnChange && !c.hearing.last.IsZero() && !c.hasStopped(lastHeard)
	}
	return s.channels(isAwaited) == nil || s.channels(func(c *channel) bool { return isAwaited(c) && c.hasStopped(now) }) != nil
}

// noteHeard takes an entry from a gateway.
func (l *lane) noteHeard(now time.Time, e *log.Entry) {
	l.lastHeard, l.uncalled = now, append(l.uncalled, e)
	for _, c := range l.all {
		if !e.Kinds.Has(c.group.Kind) {
			continue
		}
		if e.Flags&log.Changes != 0 && !c.replaysIdly && c.valued.count < c.shape.Present().Sensors {
			c.valued.until = 0
		}
		c.hearing.heard(now)
		c.hearing.arrived = e.Arrived
		c.reached = max(c.reached, min(e.Span.To, sample.At(now)))
	}
}

// Hearing counts the periodic sensors that have not stopped arriving. It is far quicker than Sensors, and changes when that does.
func (s *Stages) Hearing() (sensors int) {
	now := time.Now()
	if s.allSilent(now) {
		return 0
	}
	for l := range s.each {
		for _, c := range l.all {
			if !c.shape.OnChange && !c.hasStopped(now) {
				sensors += c.shape.Present().Sensors - len(c.roll.overdue)
			}
		}
	}
	return sensors
}

// Turbines says, of each turbine that has periodic sensors on this edge, whether any of them is still arriving.
func (s *Stages) Turbines() map[int]bool {
	now, heard := time.Now(), map[int]bool{}
	for l := range s.each {
		for _, c := range l.all {
			if !c.shape.OnChange && c.isInCatalog() {
				heard[l.turbine] = heard[l.turbine] || !c.hearing.last.IsZero() && !c.hasStopped(now)
			}
		}
	}
	return heard
}
