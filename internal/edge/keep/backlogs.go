package keep

import (
	"sync"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
)

// A gateway sends the next part of its backlog when the last is on two disks. So it catches up at the pace of that round trip,
// and both holders keep a processor for it. A source that is late and stays so has no use for one.

// laneID names one of a turbine's lanes.
type laneID struct {
	turbine int
	kinds   sample.Kinds
}

// backlogs knows which lanes are catching up. It is safe for concurrent use.
type backlogs struct {
	mu      sync.Mutex
	arrived map[laneID]sample.Time // Each one's last old entry.
}

// gains takes an entry, and reports whether it is of a backlog that comes at least twice as fast as it was made.
func (b *backlogs) gains(lane laneID, e *log.Entry) bool {
	if e.Flags != 0 || e.Arrived-e.Span.To <= freshFor {
		return false
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.arrived == nil {
		b.arrived = map[laneID]sample.Time{}
	}
	since := e.Arrived - b.arrived[lane]
	b.arrived[lane] = e.Arrived
	return 0 <= since && 2*since < e.Span.Len()
}
