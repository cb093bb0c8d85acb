package ingest

import (
	"fmt"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

const (
	// refusalLife is how long a refusal is listed after it last happened.
	refusalLife = 10 * sample.Minute
	// mostRefusals is how many different ones an edge remembers.
	mostRefusals = 2000
)

// Refuse counts n refusals, and remembers what they were of.
func (c *Counters) Refuse(what records.Refused, n int, example string) {
	if c == nil {
		return
	}
	what.Tag = clipped(what.Tag, 100)
	now := sample.Now()
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.counts == nil {
		c.counts, c.recent = map[Counter]uint64{}, map[records.Refused]records.Refusal{}
	}
	c.counts[Counter{what.Protocol, what.Reason}] += uint64(n)

	earlier, known := c.recent[what]
	if !known && len(c.recent) >= mostRefusals {
		for other := range c.recent { // Any one. If it goes on happening, it comes back.
			delete(c.recent, other)
			break
		}
	}
	if now-earlier.Last > refusalLife {
		earlier.Count = 0
	}
	c.recent[what] = records.Refusal{Refused: what, Count: earlier.Count + n, Last: now, Example: clipped(example, 300)}
}

// clipped returns a gateway's text as valid UTF-8, of so many characters at most.
func clipped(text string, most int) string {
	return string([]rune(fmt.Sprintf("%.*s", most, text)))
}

// Refusals returns the recent ones that are of a turbine, or of no turbine that is known.
func (c *Counters) Refusals(turbine int) (list []records.Refusal) {
	now := sample.Now()
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, r := range c.recent {
		if now-r.Last <= refusalLife && (r.Turbine == turbine || r.Turbine == 0) {
			list = append(list, r)
		}
	}
	return list
}
