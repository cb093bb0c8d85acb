package field

import (
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// A gateway may relay several devices, each with its own clock. It sends their samples in the order in which it got them,
// so a change has the clock of the periodic samples around it if it has their source time, and else may have another.

// timed names a sample that came with its own time.
type timed struct {
	sensor records.SensorID
	time   sample.Time
}

// neighbours follows the order in which a part's samples were sent.
type neighbours struct {
	last    timed       // Periodic.
	newest  sample.Time // Of all that are periodic.
	changes []between
	closed  int // How many of them have a periodic sample after them.
}

// between is a change, and the periodic samples that were sent next to it. Either may be zero.
type between struct{ change, before, after timed }

func (n *neighbours) add(s timed, onChange bool) {
	if onChange {
		n.changes = append(n.changes, between{change: s, before: n.last})
		return
	}
	for ; n.closed < len(n.changes); n.closed++ {
		n.changes[n.closed].after = s
	}
	n.last, n.newest = s, max(n.newest, s.time)
}

// companions has, for each change that shares a clock with a periodic sample, that sample.
type companions map[timed]timed

// findCompanions sets those of a part that has all its samples.
func (p *Part) findCompanions() {
	if len(p.order.changes) == 0 {
		return
	}
	p.companions = companions{}
	wentBack := map[records.SensorID]bool{}
	for _, b := range p.order.changes {
		periodic, ok := b.companion(p.order.newest)
		if !ok {
			continue
		}
		if _, known := wentBack[periodic.sensor]; !known {
			wentBack[periodic.sensor] = p.goesBack(periodic.sensor)
		}
		if !wentBack[periodic.sensor] { // Else its source time may be that of two samples, with different offsets.
			p.companions[b.change] = periodic
		}
	}
}

// goesBack reports whether a sensor's times step back within the part.
func (p *Part) goesBack(sensor records.SensorID) bool {
	kind, index := sensor.Split()
	var last sample.Time
	for _, r := range p.readings[kind] {
		if int(r.Sensor) != index || r.Mode != series.Timed {
			continue
		}
		if r.Time < last {
			return true
		}
		last = r.Time
	}
	return false
}

func (b between) companion(newest sample.Time) (_ timed, found bool) {
	apart := func(s timed) sample.Time { return max(s.time-b.change.time, b.change.time-s.time) }
	near, far := b.before, b.after
	if apart(far) < apart(near) {
		near, far = far, near
	}
	if far.time != 0 {
		return near, apart(near) <= series.BesideWithin && apart(far) <= tolerance
	}
	// Some gateways put all changes first or last. One of a slower clock can then match the oldest periodic sample by chance.
	sameReading := near.time == b.change.time && near.time%sample.Second != 0
	return near, apart(near) <= series.BesideWithin && (sameReading || newest-b.change.time <= series.BesideWithin)
}

// firstUnder returns the first of a sensor's source times whose companion has a clock that passes a test, and that clock.
func (c companions) firstUnder(clocks []records.Clock, sensor records.SensorID, times []sample.Time, passes func(timed, *records.Clock) bool) (sample.Time, *records.Clock) {
	var first sample.Time
	var under *records.Clock
	for _, t := range times {
		periodic, ok := c[timed{sensor, t}]
		if !ok || under != nil && t >= first {
			continue
		}
		if clock := records.LastClock(clocks, periodic.sensor, periodic.time); clock != nil && passes(periodic, clock) {
			first, under = t, clock
		}
	}
	return first, under
}

// sharedFast returns the clock that a sensor's changes should take over from their companions, if the part itself shows that one to be fast.
func (p *Part) sharedFast(clocks []records.Clock, sensor records.SensorID, times []sample.Time, arrived sample.Time) (_ records.Clock, found bool) {
	if len(p.companions) == 0 {
		return records.Clock{}, false
	}
	lead, own := p.order.last.time-arrived, offsetAt(clocks, sensor, sample.Forever)
	first, clock := p.companions.firstUnder(clocks, sensor, times, func(_ timed, c *records.Clock) bool {
		return c.IsFast() && lead > tolerance && lead > -c.Offset/2 && c.Offset <= own-tolerance
	})
	if clock == nil {
		return records.Clock{}, false
	}
	return records.Clock{From: first, Offset: clock.Offset}, true
}

// sharedSetBack returns the clock that a sensor's changes should take over from their companions, if those had its offset and have been set back.
func (p *Part) sharedSetBack(clocks []records.Clock, sensor records.SensorID, times []sample.Time, arrived sample.Time) (_ records.Clock, found bool) {
	if len(p.companions) == 0 {
		return records.Clock{}, false
	}
	own := records.LastClock(clocks, sensor, sample.Forever)
	if own == nil || !own.IsFast() {
		return records.Clock{}, false
	}
	first, clock := p.companions.firstUnder(clocks, sensor, times, func(periodic timed, c *records.Clock) bool {
		if c.Since == 0 || c.At < own.At || periodic.time+c.Offset > arrived+tolerance {
			return false
		}
		for _, step := range records.SetBacks(clocks, periodic.sensor) {
			if step.At == c.At && step.AgreedBefore(own.Offset) {
				return true
			}
		}
		return false
	})
	if clock == nil {
		return records.Clock{}, false
	}
	return records.Clock{From: first, Offset: clock.Offset, Since: arrived}, true
}

// addCompanions logs whose clock each change has, in case later samples show that clock to have been fast.
func (p *Part) addCompanions(onChange []sample.KindID) {
	if len(p.companions) == 0 {
		return
	}
	for _, kind := range onChange {
		for _, r := range p.readings[kind] {
			if periodic, ok := p.companions[timed{records.SensorOf(kind, r.Sensor), r.Time}]; ok && r.HasTime() {
				p.readings[kind] = append(p.readings[kind], series.Beside(r, periodic.sensor))
			}
		}
	}
}
