package edge

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/sample"
)

const (
	// busyOver is the time over which an edge's use of its processors is taken, and gainOver that of the farm's gain on its gateways.
	busyOver, gainOver = sample.Minute, 10 * sample.Second
	// A farm that gains less than leastGain of a second in each is not catching up.
	leastGain = 0.02
)

// headroom remembers how busy an edge has lately been, and how far behind its farm. It is safe for concurrent use.
type headroom struct {
	mu    sync.Mutex
	loads []load
}

type load struct {
	at, behind sample.Time
	used       time.Duration // Since the process began.
}

func (e *Edge) runHeadroom(ctx context.Context) {
	for chans.Sleep(ctx, chans.UntilNext(time.Second)) {
		now := load{at: sample.Now()}
		if _, now.behind = e.farBehind(); e.opts.Used != nil {
			now.used = e.opts.Used()
		}
		e.headroom.note(now)
	}
}

func (h *headroom) note(now load) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.loads = append(slices.DeleteFunc(h.loads, func(l load) bool { return l.at < now.at-busyOver || l.at >= now.at }), now)
}

// busy returns how many processors it has used, or zero if that is not known.
func (h *headroom) busy() float64 {
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(h.loads) < 2 {
		return 0
	}
	first, last := h.loads[0], h.loads[len(h.loads)-1]
	return (last.used - first.used).Seconds() / (last.at - first.at).Seconds()
}

// caughtUpAt is zero if the farm is not behind, or it is too soon to say, and sample.Forever if it is not gaining.
func (h *headroom) caughtUpAt() sample.Time {
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(h.loads) == 0 {
		return 0
	}
	last := h.loads[len(h.loads)-1]
	first := last
	for _, l := range slices.Backward(h.loads) {
		isOtherBacklog := first.behind-l.behind > first.at-l.at+sample.Second // Nothing falls behind faster than the clock.
		if l.behind == 0 || l.at < last.at-gainOver || isOtherBacklog {
			break
		}
		first = l
	}
	took := last.at - first.at
	switch gain := (first.behind - last.behind).Seconds() / took.Seconds(); {
	case took >= gainOver/4 && gain >= leastGain:
		return last.at + sample.Time(float64(last.behind)/gain)
	case took >= gainOver*3/4:
		return sample.Forever
	default:
		return 0
	}
}
