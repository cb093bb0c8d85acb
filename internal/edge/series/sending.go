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

// Reset starts again.
func (c *Census) Reset() {
	clear(c.seen)
	c.count = 0
}

// Count returns how many sensors have been seen.
func (c *Census) Count() int { return c.count }

// Has reports whether one has.
func (c *Census) Has(sensor int) bool { return sensor < len(c.seen) && c.seen[sensor] }

// Full reports whether all have.
func (c *Census) Full() bool { return c.count == len(c.seen) }

// Add takes one of an entry's sections of the group's kind.
func (c *Census) Add(e *log.Entry, section []byte) {
	switch {
	case e.Form == log.Batch:
		c.seeRuns(section)
	case e.Flags&log.Carry == 0:
		for r := range Readings(log.SectionBody(section)) {
			if r.IsSample() && r.isHeard() {
				c.see(int(r.Sensor))
			}
		}
	}
}

// Held reports, for each of a report-on-change group's sensors, whether it has a value at some time in a span.
// Each that does has one at since, or later.
func Held(entries []log.Entry, shape Shape, span sample.Span) (held []bool, since sample.Time) {
	latest := make([]sample.Time, shape.Sensors)
	for r := range sample.Runs(Read(entries, shape, span, false).Runs) {
		for sensor := r.First; sensor < min(r.First+r.Sensors, len(latest)); sensor++ {
			latest[sensor] = max(latest[sensor], r.End())
		}
	}
	since = span.To
	for _, t := range latest {
		if held = append(held, t != 0); t != 0 {
			since = min(since, t)
		}
	}
	return held, since
}

func (c *Census) seeRuns(runs []byte) {
	for r := range sample.Runs(runs) {
		for sensor := range r.Sensors {
			c.see(r.First + sensor)
		}
	}
}

func (c *Census) see(sensor int) {
	if sensor < len(c.seen) && !c.seen[sensor] {
		c.seen[sensor] = true
		c.count++
	}
}
