package field

import (
	"time"

	"github.com/windsnap/windsnap/internal/net/batchproto"
	"github.com/windsnap/windsnap/internal/sample"
)

const (
	// A clock that is behind and a backlog look alike, except that a backlog shrinks. So
	// samples must keep the same age, within steadyWithin, for steadyFor.
	steadyFor    = 3 * sample.Second
	steadyWithin = 250 * sample.Millisecond
	// plainlyBehind is more than a working gateway delays its samples.
	plainlyBehind = 10 * sample.Second
	// slew is how much a fast clock's offset falls in a second: less than any sensor's step.
	slew = sample.Millisecond
)

// sourceClock corrects a source whose protocol has no round trip, from its samples' times alone.
type sourceClock struct {
	offset sample.Time
	slewed sample.Time
	// While samples are old: since when, and by how much at first and at least.
	since, firstAge, leastAge sample.Time
	// strayed says that they have since been older still, and returned that they have then come back to that age.
	strayed, returned bool
}

// followClock changes the offset if a message shows that the source's clock is plainly wrong.
func (q *sequencer) followClock(m *message) {
	c := &q.clock
	limit := batchproto.MaxAhead
	if q.high == 0 {
		limit = batchproto.ClockTolerance
	}
	var newest sample.Time
	ahead := sample.Span{From: sample.Forever} // Source times.
	for i := range m.readings {
		r := &m.readings[i]
		s := q.sensor(r.Kind, int(r.Sensor))
		if s == nil || r.Mode != Live {
			continue
		}
		if s.ahead = r.Time+c.offset > m.arrived+limit; s.ahead {
			ahead.From, ahead.To = min(ahead.From, r.Time), max(ahead.To, r.Time)
		} else if s.step > 0 {
			newest = max(newest, r.Time)
			s.heard = q.watermark.active
		}
	}
	switch age := m.arrived - newest - c.offset; {
	case ahead.To != 0 && q.mostAreAhead():
		q.adopt(m.arrived-ahead.To, ahead.From)
	case newest == 0:
	case age < -batchproto.ClockTolerance:
		if c.since = 0; m.arrived-c.slewed >= sample.Second {
			c.offset, c.slewed = c.offset-slew, m.arrived
		}
	case age <= batchproto.ClockTolerance || age <= plainlyBehind && newest+c.offset > q.sealed:
		c.since = 0
	case q.onlyResends(m): // Their age is the gateway's wait for an answer.
	case c.since <= q.watermark.stalled || age < c.firstAge-steadyWithin || m.arrived-c.since > 10*steadyFor:
		c.since, c.firstAge, c.leastAge, c.strayed, c.returned = m.arrived, age, age, false, false
	case age > c.firstAge+steadyWithin:
		c.strayed = true
	case c.strayed && !c.returned: // A backlog that grew passes this age again as it shrinks.
		c.since, c.returned = m.arrived, true
	default:
		if c.leastAge = min(c.leastAge, age); m.arrived-c.since >= steadyFor {
			q.adopt(c.offset+c.leastAge, newest)
		}
	}
}

// onlyResends reports whether the farm has had all of a message's periodic samples before.
func (q *sequencer) onlyResends(m *message) bool {
	for i := range m.readings {
		r := &m.readings[i]
		if s := q.sensor(r.Kind, int(r.Sensor)); s != nil && s.step > 0 && !q.hasHad(s, r) {
			return false
		}
	}
	return true
}

// mostAreAhead keeps one sensor's bad times from moving the whole turbine's.
func (q *sequencer) mostAreAhead() bool {
	votes := 0
	for s := range q.sensors {
		if s.ahead {
			votes++
		} else if q.live(s) {
			votes--
		}
	}
	return votes > 0
}

// adopt takes an offset, or the nearest to it under which a source time is still new.
func (q *sequencer) adopt(offset, source sample.Time) {
	if offset = sample.Time(time.Duration(offset).Round(time.Millisecond)); max(offset, -offset) <= batchproto.ClockTolerance {
		offset = 0
	}
	q.clock = sourceClock{offset: max(offset, q.high+1-source)}
	q.memory = memory{}
	for s := range q.sensors {
		s.ahead, s.vouched = false, 0
	}
}
