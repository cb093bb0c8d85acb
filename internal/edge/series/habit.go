package series

import (
	"slices"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
)

// habit is the lag that a source has repeatedly had of late. It takes the worst lag in each of the last
// slots of time in which anything arrived, and leaves out the two worst, which one backlog can account for.
type habit struct {
	worst [18]sample.Time
	slot  int         // Of the last arrival.
	last  sample.Time // That arrival.
	lag   sample.Time
}

// note takes the oldest time that an arrival was the first to speak for.
func (h *habit) note(arrived, oldest sample.Time) {
	const slotLength = 5 * sample.Second
	lag := max(0, arrived-oldest)
	newSlot := arrived/slotLength > h.last/slotLength
	h.last = max(h.last, arrived)
	if newSlot {
		h.slot = (h.slot + 1) % len(h.worst)
	} else if lag <= h.worst[h.slot] {
		return
	}
	h.worst[h.slot] = lag
	sorted := h.worst
	slices.Sort(sorted[:])
	h.lag = sorted[len(sorted)-3]
}

// clock is what a source's newest entry shows of its clock.
type clock struct {
	newest sample.Time // The entry's end.
	ahead  sample.Time
	delay  delay
	// lateFrom is where the samples begin that have come late since one that ends at onTime, or since another steady delay. It is zero if none has.
	onTime, lateFrom sample.Time
}

func (c *clock) note(e *log.Entry) {
	if e.Span.To > c.newest {
		c.newest, c.ahead = e.Span.To, aheadBy(e.Span.To, e.Arrived)
		was := c.delay
		if c.delay.note(e); was.isSteady() && c.delay.met.From != was.met.From {
			c.onTime, c.lateFrom = was.dated().To, 0
		}
	}
	c.noteBacklog(e)
}

// aheadBy returns how fast a clock is at least, if one of its times had arrived by another.
func aheadBy(t, arrived sample.Time) sample.Time { return min(max(0, t-arrived), mostAhead) }
