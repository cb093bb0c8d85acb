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
// So now and then, at the same time on all edges, every gateway is answered at once, and one that is waiting has a processor.
// One that uses that chance for old samples keeps both for as long as those gain on the clock.

const (
	// That chance is for chanceLasts in each chanceEvery. One that is back after leastAway is answered at once too.
	chanceEvery, chanceLasts, leastAway = 10 * sample.Second, 500 * sample.Millisecond, 5 * sample.Second
	hurriedFor                          = 3 * sample.Second
)

// hurry is when a lane's field gateways last sent anything, and anything old. They are answered at once until some time, and have a processor until another.
type hurry struct{ heard, heardOld, until, keepsUntil sample.Time }

// mayWaitBehind takes an entry, and whether that gains. It reports whether a backlog may be waiting for its answer, and whether that is worth a processor.
func (b *backlogs) mayWaitBehind(lane laneID, e *log.Entry, p patience, gains bool) (may, needsProcessor bool) {
	if !isFromField(e) || p == unawaited {
		return false, false
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.hurries == nil {
		b.hurries = map[laneID]hurry{}
	}
	h, isKnown := b.hurries[lane]
	isOld := e.Flags == 0 && e.Arrived-e.Span.To > longestLive
	if isOld || isKnown && e.Arrived-h.heard > leastAway {
		h.until = e.Arrived + hurriedFor
	}
	if isOld && (gains || e.Arrived-h.heardOld > hurriedFor) {
		h.keepsUntil = h.until
	}
	if h.heard = e.Arrived; isOld {
		h.heardOld = e.Arrived
	}
	b.hurries[lane] = h
	hasChance := e.Arrived%chanceEvery < chanceLasts
	return e.Arrived < h.until || hasChance, e.Arrived < h.keepsUntil || hasChance && p == eager
}
