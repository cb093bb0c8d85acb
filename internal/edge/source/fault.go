package source

import (
	"slices"
	"time"
)

// fault is something that a test has injected into some channels.
type fault struct {
	dropsMarkers bool // Otherwise it stalls them.
	turbine      int  // Zero for any.
	component    string
	until        time.Time
}

// StallChannels holds back all that some channels bring, data and markers alike, for a while.
func (s *Stages) StallChannels(turbine int, component string, d time.Duration) {
	s.inject(fault{turbine: turbine, component: component, until: time.Now().Add(d)})
}

// SuppressMarkers drops the markers of some channels for a while.
func (s *Stages) SuppressMarkers(turbine int, component string, d time.Duration) {
	s.inject(fault{dropsMarkers: true, turbine: turbine, component: component, until: time.Now().Add(d)})
}

func (s *Stages) inject(f fault) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.faults = append(s.faults, f)
}

func (s *Stages) faulty(c *channel, dropsMarkers bool) bool {
	return slices.ContainsFunc(s.faults, func(f fault) bool {
		return f.dropsMarkers == dropsMarkers && (f.turbine == 0 || f.turbine == c.group.Turbine) &&
			(f.component == "" || f.component == s.table.Catalog.Kinds[c.group.Kind].Component)
	})
}

func (s *Stages) stalled(c *channel) bool { return len(s.faults) > 0 && s.faulty(c, false) }

// emit sends something down a channel, behind all that is queued in it.
func (s *Stages) emit(c *channel, send func()) {
	if s.stalled(c) {
		c.queued = append(c.queued, send)
		return
	}
	send()
}

func (s *Stages) emitMarker(c *channel, send func()) {
	if !s.faulty(c, true) {
		s.emit(c, send)
	}
}

// endFaults lets go of what the faults that are over have held back.
func (s *Stages) endFaults() {
	before := len(s.faults)
	s.faults = slices.DeleteFunc(s.faults, func(f fault) bool { return time.Now().After(f.until) })
	if len(s.faults) == before {
		return
	}
	for _, c := range s.channels(func(c *channel) bool { return !s.stalled(c) }) {
		for _, send := range c.queued {
			send()
		}
		c.queued = nil
		c.wake()
	}
}
