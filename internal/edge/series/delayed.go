package series

import (
	"slices"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// A change that is delayed by about its clock's error looks as if that had been put right, and may lose its offset.
// Its gateway's next periodic samples show whether it has been.

// timely is a periodic sample that came on time, under its offset.
type timely struct {
	gateway    uint32
	at, offset sample.Time
}

// noteTimely takes a periodic kind's sections, whose entries say whose they are.
func (c *Correction) noteTimely(sections []section) {
	for _, s := range sections {
		last := &s.readings[len(s.readings)-1]
		if !last.HasTime() || last.Offset > 0 || distance(last.Farm(), s.entry.Arrived) > mostAhead {
			continue
		}
		if gateway := senderOf(s.entry); gateway != 0 {
			c.timely = append(c.timely, timely{gateway, last.Farm(), last.Offset})
		}
	}
}

// senderOf returns the gateway of which an entry is a sign of life, or zero.
func senderOf(e *log.Entry) uint32 {
	for kind := range e.Kinds.All() {
		for r := range readingsOf(e, kind) {
			if r.Mode == Alive {
				return r.Gateway
			}
			break
		}
	}
	return 0
}

// clocksBy returns those that had been set by a time.
func (c *Correction) clocksBy(t sample.Time) []records.Clock {
	return slices.DeleteFunc(slices.Clone(c.Clocks), func(clock records.Clock) bool { return clock.At > t })
}

// wasOnlyDelayed reports whether a change lost its offset though its clock went on being fast, and gives it back.
func (c *Correction) wasOnlyDelayed(d *dating, sensor records.SensorID) bool {
	if d.Offset != 0 {
		return false
	}
	ended := records.JustEnded(c.clocksBy(d.arrived), sensor, d.arrived)
	if ended == nil {
		return false
	}
	follows := func(p timely) bool {
		return p.gateway == d.Gateway && p.at > d.arrived+mostAhead && p.at < d.arrived+records.Briefly
	}
	if !slices.ContainsFunc(c.timely, func(p timely) bool { return follows(p) && ended.Agrees(p.offset) }) {
		// If those with no offset get one back, that is a new clock, and brings another look.
		c.MoreToCome = c.MoreToCome || c.Now < d.arrived+records.Briefly && !slices.ContainsFunc(c.timely, follows)
		return false
	}
	d.right = ended.Offset
	return true
}
