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
	last       time.Time // When a gateway was last heard.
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

// allSilent reports whether nothing has come lately, though something periodic was due. The caller holds s.mu.
func (s *Stages) allSilent(now time.Time) bool {
	if now.Sub(s.lastHeard) < shortestSilence {
		return false
	}
	awaited := s.channels(func(c *channel) bool {
		return !c.shape.OnChange && !c.hearing.last.IsZero() && !c.hasStopped(s.lastHeard)
	})
	return len(awaited) == 0 || slices.ContainsFunc(awaited, func(c *channel) bool { return c.hasStopped(now) })
}

// noteHeard takes an entry from a gateway. The caller holds s.mu.
func (s *Stages) noteHeard(t *turbine, e *log.Entry) {
	s.lastHeard = s.arrived
	s.uncalled = append(s.uncalled, *e)
	for kind := range e.Kinds.All() {
		if c := t.channel(kind); c != nil {
			if e.Flags&log.Changes != 0 && c.valued.count < c.shape.Sensors {
				c.valued.until = 0
			}
			c.hearing.heard(s.arrived)
			c.reached = max(c.reached, min(e.Span.To, sample.At(s.arrived)))
		}
	}
}

// Hearing counts the periodic sensors that have not stopped arriving. It is far quicker than Sensors, and changes when that does.
func (s *Stages) Hearing() (sensors int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	if s.allSilent(now) {
		return 0
	}
	for _, t := range s.turbines {
		for _, c := range t.byKind {
			if c != nil && !c.shape.OnChange && !c.hasStopped(now) {
				sensors += c.shape.Sensors - len(s.overdue[c.group])
			}
		}
	}
	return sensors
}

// Turbines says, of each turbine that has periodic sensors on this edge, whether any of them is still arriving.
func (s *Stages) Turbines() map[int]bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	now, heard := time.Now(), map[int]bool{}
	for _, c := range s.channels(func(c *channel) bool { return !c.shape.OnChange && inCatalog(s.table.Catalog, s.table.Farm, c.group) }) {
		heard[c.group.Turbine] = heard[c.group.Turbine] || !c.hearing.last.IsZero() && !c.hasStopped(now)
	}
	return heard
}
