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
	s.faults = append(slices.DeleteFunc(s.faults, fault.isOver), f)
	for l := range s.each {
		l.faults = append(l.faults, f)
	}
}

func (f fault) isOver() bool { return time.Now().After(f.until) }

func (c *channel) faulty(dropsMarkers bool) bool {
	return slices.ContainsFunc(c.faults, func(f fault) bool {
		return f.dropsMarkers == dropsMarkers && (f.turbine == 0 || f.turbine == c.group.Turbine) &&
			(f.component == "" || f.component == c.table.Catalog.Kinds[c.group.Kind].Component)
	})
}

func (c *channel) stalled() bool { return len(c.faults) > 0 && c.faulty(false) }

// emit sends something down a channel, behind all that is queued in it.
func (c *channel) emit(send func()) {
	if c.stalled() {
		c.queued = append(c.queued, send)
		return
	}
	send()
}

func (c *channel) emitMarker(send func()) {
	if !c.faulty(true) {
		c.emit(send)
	}
}

// endFaults lets go of what the faults that are over have held back.
func (l *lane) endFaults() {
	before := len(l.faults)
	if l.faults = slices.DeleteFunc(l.faults, fault.isOver); len(l.faults) == before {
		return
	}
	for _, c := range l.all {
		if c.stalled() {
			continue
		}
		for _, send := range c.queued {
			send()
		}
		c.queued = nil
		c.wake()
	}
}
