package source

import (
	"time"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
)

const (
	// shortestSilence is over the time that gateways take to find another edge.
	shortestSilence = 3 * time.Second
	// pauseMemory is how long a pause counts as usual, in lengths of itself.
	pauseMemory = 10
	// missedSamples is how many of its intervals a sensor may be quiet for, however promptly it has come before.
	missedSamples = 3
)

// hearing tells when a sensor, a group's gateways, or all of an edge's, have fallen silent. It learns how long they
// usually pause, since some send ten times a second and others once a minute.
type hearing struct {
	last     time.Time // When a gateway was last heard.
	pause    time.Duration
	forgetAt time.Time // When pause no longer counts.
}

func (h *hearing) heard(now time.Time) {
	pause := now.Sub(h.last)
	if !h.last.IsZero() && (pause >= h.pause || now.After(h.forgetAt)) {
		h.pause, h.forgetAt = pause, now.Add(pauseMemory*pause)
	}
	h.last = now
}

func (h *hearing) hears(now time.Time) bool {
	return now.Sub(h.last) < max(shortestSilence, 2*h.pause)
}

// hasStopped reports whether something periodic was heard here, and is now overdue.
func (h *hearing) hasStopped(now time.Time, period sample.Time) bool {
	return !h.last.IsZero() && !h.hears(now) && now.Sub(h.last) > time.Duration(missedSamples*period)
}

func (c *channel) hasStopped(now time.Time) bool { return c.hearing.hasStopped(now, c.shape.Period) }

// noteHeard takes an entry from a gateway. The caller holds s.mu.
func (s *Stages) noteHeard(t *turbine, e *log.Entry) {
	s.hearing.heard(s.arrived)
	s.uncalled = append(s.uncalled, *e)
	for kind := range e.Kinds.All() {
		if c := t.channel(kind); c != nil {
			c.hearing.heard(s.arrived)
		}
	}
}

// Hearing counts the periodic sensors that have not stopped arriving. It is far quicker than Sensors, and changes when that does.
func (s *Stages) Hearing() (sensors int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	if !s.hearing.hears(now) {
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
