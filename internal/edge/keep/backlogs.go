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
	hurries map[laneID]hurry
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

// A gateway that sends live samples first gets to its backlog only while it waits for no answer, and until then nothing shows that it has one.
// So every gateway is answered at once now and then. One that uses the time for old samples goes on being answered so.

const (
	// All have that chance for chanceLasts in each chanceEvery, and so has one that is back after leastAway.
	chanceEvery, chanceLasts, leastAway = 10 * sample.Second, 300 * sample.Millisecond, 5 * sample.Second
	hurriedFor                          = 3 * sample.Second
)

// hurry is when a lane's field gateways last sent anything, and until when they are answered at once.
type hurry struct{ heard, until sample.Time }

// mayWaitBehind takes an entry, and reports whether a backlog may be waiting for its answer.
func (b *backlogs) mayWaitBehind(lane laneID, e *log.Entry) bool {
	if !isFromField(e) {
		return false
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.hurries == nil {
		b.hurries = map[laneID]hurry{}
	}
	h, isKnown := b.hurries[lane]
	if isKnown && e.Arrived-h.heard > leastAway || e.Flags == 0 && e.Arrived-e.Span.To > longestLive {
		h.until = e.Arrived + hurriedFor
	}
	b.hurries[lane] = hurry{e.Arrived, h.until}
	return e.Arrived < h.until || e.Arrived%chanceEvery < chanceLasts
}
