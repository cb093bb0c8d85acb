package series

import (
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
)

// Census counts the sensors of one group that some entries have samples of. It keeps no sample.
type Census struct {
	seen  []bool
	count int
}

// NewCensus starts with no sensor seen.
func NewCensus(shape Shape) *Census { return &Census{seen: make([]bool, shape.Sensors)} }

// Count returns how many sensors have been seen.
func (c *Census) Count() int { return c.count }

// Full reports whether all have.
func (c *Census) Full() bool { return c.count == len(c.seen) }

// Add takes one of an entry's sections of the group's kind.
func (c *Census) Add(e *log.Entry, section []byte) {
	switch {
	case e.Form == log.Batch:
		for r := range sample.Runs(section) {
			for sensor := range r.Sensors {
				c.see(r.First + sensor)
			}
		}
	case e.Flags&log.Carry != 0:
		for l := range carried(log.SectionBody(section)) {
			c.seeReading(&l.Reading)
		}
	default:
		for r := range Readings(log.SectionBody(section)) {
			c.seeReading(&r)
		}
	}
}

func (c *Census) seeReading(r *Reading) {
	if r.IsSample() {
		c.see(int(r.Sensor))
	}
}

func (c *Census) see(sensor int) {
	if sensor < len(c.seen) && !c.seen[sensor] {
		c.seen[sensor] = true
		c.count++
	}
}
