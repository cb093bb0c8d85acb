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
	asides  map[laneID]aside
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

// A gateway that sends live samples first gets to its backlog only while it waits for no answer. So those are not left to the next step.
// While it is getting to it, its live samples' round trips are part of the backlog's, and have a processor too.

const (
	// Live samples that leap over leastAside may have a backlog behind them. It is expected for asideBeginsWithin.
	leastAside, asideBeginsWithin = 5 * sample.Second, 30 * sample.Second
	// Once that has begun, it is expected for asideLasts after each part, until it reaches them. One whose end is unknown is for leastAside.
	asideLasts = 10 * sample.Minute
	// It is under way for so long after each part.
	asideGoesOn = 3 * sample.Second
)

// aside is what a lane's field gateway may have set aside.
type aside struct {
	reached sample.Time
	// gap is the last that its live samples have leapt, unless that is filled. At first it is all time before this edge heard the lane.
	gap           sample.Span
	until, goesOn sample.Time
}

// waitsBehind takes an entry, and reports whether a backlog may be waiting for its answer, and whether one is under way.
func (b *backlogs) waitsBehind(lane laneID, e *log.Entry) (may, does bool) {
	if !isFromField(e) {
		return false, false
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.asides == nil {
		b.asides = map[laneID]aside{}
	}
	a := b.asides[lane]
	switch isLive := e.Arrived-e.Span.To <= longestLive; {
	case e.Flags != 0:
	case isLive && a.reached == 0:
		a.gap = sample.Span{To: e.Span.From}
	case isLive && e.Span.From-a.reached > leastAside:
		a.gap, a.until = sample.Span{From: a.reached, To: e.Span.From}, max(a.until, e.Arrived+asideBeginsWithin)
	case isLive || e.Arrived-a.reached > longestLive: // It does not come between live ones.
	case a.gap.Has(e.Span.To) && e.Span.To < a.gap.To-longestLive:
		if a.until, a.goesOn = e.Arrived+asideLasts, e.Arrived+asideGoesOn; a.gap.From == 0 { // It may end anywhere.
			a.until = e.Arrived + asideBeginsWithin
		}
	case e.Span.To > a.gap.From && !a.gap.Empty():
		a.gap, a.until, a.goesOn = sample.Span{}, e.Arrived+leastAside, 0
	default:
		a.until = max(a.until, e.Arrived+leastAside)
	}
	if e.Flags == 0 {
		a.reached = max(a.reached, min(e.Span.To, e.Arrived))
	}
	b.asides[lane] = a
	return e.Arrived < a.until, e.Arrived < a.goesOn
}
