package scenario

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/windsnap/windsnap/internal/testbed/launch"
	"github.com/windsnap/windsnap/internal/testbed/record"
)

// compareClocks notes how far each machine's clock is from this one's, if they are on other hosts. One that is down is left out.
func (r *Run) compareClocks(ctx context.Context) {
	if !r.Record.OnHosts {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	var all sync.WaitGroup
	for _, n := range slices.Concat(r.Layout.Find(launch.HQ, 0), r.Layout.Find(launch.Edge, 0)) {
		all.Go(func() {
			if clock, ok := r.readClock(ctx, n); ok {
				r.note(func(rec *record.Run) { rec.HostClocks = append(rec.HostClocks, clock) })
			}
		})
	}
	all.Wait()
}

// readClock goes by the quickest of a few calls.
func (r *Run) readClock(ctx context.Context, n *launch.Node) (best record.HostClock, ok bool) {
	machine, err := r.Layout.API(n)
	if err != nil {
		return best, false
	}
	defer machine.Close()
	for range 8 {
		asked := time.Now()
		answer, err := machine.Node(ctx)
		if half := time.Since(asked) / 2; err == nil && (!ok || half < best.Within) {
			best, ok = record.HostClock{Node: n.Name, At: asked, Ahead: time.Unix(0, int64(answer.Now)).Sub(asked) - half, Within: half}, true
		}
	}
	return best, ok
}

// clockSpread returns the least and the most that the furthest two clocks can have been apart.
func clockSpread(clocks []record.HostClock) (seconds [2]float64) {
	for i, sign := range []time.Duration{-1, 1} {
		var earliest, latest time.Duration
		for _, c := range clocks {
			earliest, latest = min(earliest, c.Ahead-sign*c.Within), max(latest, c.Ahead+sign*c.Within)
		}
		seconds[i] = (latest - earliest).Seconds()
	}
	return seconds
}
