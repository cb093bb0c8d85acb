package mesh

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/windsnap/windsnap/internal/edge/presence"
	"github.com/windsnap/windsnap/internal/sample"
)

// aheadAfter is the beats for which an edge's clock must seem ahead. It seems so too while the edge reads statuses that have waited.
const aheadAfter = 15

// ownClock is what an edge knows of its clock's error. Its peers' clocks are held against the monotonic one, so a step shows at once.
type ownClock struct {
	wall       func() sample.Time
	aheadBeats atomic.Int32
	// agreedStep is how far it had been set on when it last did not seem ahead.
	agreedStep atomic.Int64
}

// stepped returns how far the wall clock has been set on since the mesh began.
func (m *Mesh) stepped() sample.Time {
	return m.clock.wall() - sample.At(m.started) - sample.Time(m.uptime())
}

// clockError returns how far most edges in reach agree that this one's clock is ahead, or below zero behind.
func (m *Mesh) clockError() sample.Time {
	least, most := m.clockErrors()
	return min(max(0, least), most)
}

// clockErrors returns the middle two of how far its clock is ahead of each one in reach. They differ only for an even number of those.
func (m *Mesh) clockErrors() (least, most sample.Time) {
	errors, stepped := append(make([]sample.Time, 0, 16), 0), m.stepped()
	for name, p := range *m.peers.Load() {
		if name != m.self && p.status.Load() != nil && p.reachable.Load() {
			errors = append(errors, stepped-sample.Time(p.clockAhead.Load()))
		}
	}
	slices.Sort(errors)
	return errors[(len(errors)-1)/2], errors[len(errors)/2]
}

// watchClock is for Run to call at each beat. Over slow trips nothing shows that a clock is ahead.
func (m *Mesh) watchClock() {
	stepped := m.stepped()
	isAhead := m.clockError() > presence.ClockLimit
	for _, p := range *m.peers.Load() {
		isAhead = isAhead && (!p.reachable.Load() || p.trips.length(m.uptime(), true) < time.Second)
	}
	if isAhead {
		m.clock.aheadBeats.Add(1)
	} else {
		m.clock.aheadBeats.Store(0)
		m.clock.agreedStep.Store(int64(stepped))
	}
}

// Behind returns how far this edge's clock is behind those of most edges in reach, or zero if that is under a second.
func (m *Mesh) Behind() sample.Time {
	if behind := -m.clockError(); behind >= sample.Second {
		return behind
	}
	return 0
}

// FarAhead returns how far it is ahead of those, once that has been over presence.ClockLimit for a while, or else zero.
func (m *Mesh) FarAhead() sample.Time {
	if m.clock.aheadBeats.Load() < aheadAfter {
		return 0
	}
	return max(0, m.clockError())
}

// IsClockFarOff reports whether it is over presence.ClockLimit from those, either way. After a step that shows at once.
func (m *Mesh) IsClockFarOff() bool {
	off := m.clockError()
	isProved := m.FarAhead() > 0 || m.stepped()-sample.Time(m.clock.agreedStep.Load()) > sample.Second
	return off < -presence.ClockLimit || off > presence.ClockLimit && isProved
}

// FarmTime returns the present by most edges in reach, or the earlier if they are evenly split.
// It allows for a step at once, but is too early while statuses that have waited are read.
func (m *Mesh) FarmTime() sample.Time {
	_, ahead := m.clockErrors()
	return m.clock.wall() - ahead
}
