package ingest

import (
	"maps"
	"sync"
	"sync/atomic"

	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Counter names one count, such as {"influx", "unknown_sensor"}.
type Counter struct{ Protocol, Reason string }

// Counters counts what an edge refused from gateways. The zero value is ready, and a
// nil one counts nothing.
type Counters struct {
	// Sources is how many batch gateways are connected.
	Sources atomic.Int64
	// FieldSamples counts those that the other protocols have brought.
	FieldSamples atomic.Int64

	mu     sync.Mutex
	counts map[Counter]uint64
	recent map[records.Refused]records.Refusal
}

// Read returns a copy of the counts.
func (c *Counters) Read() map[Counter]uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return maps.Clone(c.counts)
}
