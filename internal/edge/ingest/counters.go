package ingest

import (
	"maps"
	"sync"
	"sync/atomic"
)

// Counter names one count, such as {"influx", "unknown_sensor"}.
type Counter struct{ Protocol, Reason string }

// Counters counts what an edge refused from gateways. The zero value is ready, and a
// nil one counts nothing.
type Counters struct {
	// Sources is how many batch gateways are connected.
	Sources atomic.Int64

	mu     sync.Mutex
	counts map[Counter]uint64
}

// Add counts n refusals.
func (c *Counters) Add(protocol, reason string, n int) {
	if c == nil || n == 0 {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.counts == nil {
		c.counts = map[Counter]uint64{}
	}
	c.counts[Counter{protocol, reason}] += uint64(n)
}

// Read returns a copy of the counts.
func (c *Counters) Read() map[Counter]uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return maps.Clone(c.counts)
}
