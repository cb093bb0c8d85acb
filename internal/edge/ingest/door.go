package ingest

import (
	"context"
	"net"
	"slices"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
)

// A gateway that has no answer in time connects again, and sends the same once more. Some of that can't wait for a turn at the gate.
// If each new connection were served at once, late answers would make the work that keeps them late. So while the edge owes answers,
// new connections come in one at a time, each when the farm has worked off all that went before. The later it is, the fewer it takes on.
// One that begins with live samples has sent nothing again, and the next follows it at once.

// An edge owes answers if the farm takes over owedAfter to work off what it has sent, and it has lately taken leastOwed of backlogs.
// All resends are backlogs. With fewer, it is some path or machine that is slow, and to keep gateways out would not help that.
const owedAfter, leastOwed = time.Second, 2 * turnCost

// door is where new connections wait. The gate's mutex guards it.
type door struct {
	knock   chan struct{}
	outside []*newcomer // In the order in which they came.
	// calls is when each call of workedOff began that is under way, in order. wasLate is of the last that has ended.
	calls   []time.Time
	wasLate bool
	// worked is what the gate had taken by the start of the last two calls that were answered, in order.
	worked  [2]int
	knocked time.Time // When a new connection last had such a call made.
}

type newcomer struct {
	hasLeft func() bool
	verdict chan error
}

// workOff is workedOff, and notes how long that takes.
func (g *Gate) workOff(ctx context.Context) {
	g.mu.Lock()
	began, taken := time.Now(), g.taken
	g.calls = append(g.calls, began)
	g.mu.Unlock()
	g.workedOff(ctx)
	g.mu.Lock()
	defer g.mu.Unlock()
	i := slices.Index(g.calls, began)
	g.calls, g.wasLate = slices.Delete(g.calls, i, i+1), time.Since(began) > owedAfter
	if ctx.Err() == nil && taken >= g.worked[1] {
		g.worked = [2]int{g.worked[1], taken}
	}
}

func (g *Gate) isLoaded() bool { return g.taken-g.worked[0] >= leastOwed }

func (g *Gate) owesAnswers() bool {
	return g.isLoaded() && (len(g.outside) > 0 || g.wasLate || len(g.calls) > 0 && time.Since(g.calls[0]) > owedAfter)
}

// TryAdmit is Admit for when that needs no wait, and reports whether it was so.
func (g *Gate) TryAdmit() bool {
	if g == nil {
		return true
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if time.Since(g.knocked) > owedAfter { // Connections that each bring too little to wait for a turn start no call.
		g.knocked = time.Now()
		chans.Signal(g.knock)
	}
	return !g.owesAnswers()
}

// Admit returns when the edge may take on a new connection's work. It fails if ctx ends first, or the gateway has left by then.
// hasLeft may be nil, and must be quick.
func (g *Gate) Admit(ctx context.Context, hasLeft func() bool) error {
	if g.TryAdmit() {
		return nil
	}
	one := &newcomer{hasLeft, make(chan error, 1)}
	g.mu.Lock()
	g.outside = append(g.outside, one)
	g.mu.Unlock()
	chans.Signal(g.knock)
	select {
	case err := <-one.verdict:
		return err
	case <-ctx.Done():
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.outside = slices.DeleteFunc(g.outside, func(other *newcomer) bool { return other == one })
	return context.Cause(ctx)
}

func (g *Gate) runDoor(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-g.knock:
		}
		g.workOff(ctx)
		g.mu.Lock()
		g.admitOne()
		g.mu.Unlock()
	}
}

// admitOne lets in the first that is still there, or all if the edge has taken few backlogs. It needs the mutex held.
func (g *Gate) admitOne() {
	for len(g.outside) > 0 {
		one := g.outside[0]
		if g.outside = slices.Delete(g.outside, 0, 1); one.hasLeft != nil && one.hasLeft() {
			one.verdict <- net.ErrClosed
			continue
		}
		if one.verdict <- nil; g.isLoaded() {
			break
		}
	}
	if len(g.outside) > 0 {
		chans.Signal(g.knock)
	}
}
