package ingest

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
)

// Forty gateways make 4 MB a second between them, and begin some way behind. The farm can work off some part of that,
// and takes a while to answer however little it was given. It returns the part that was taken, and the longest round of the last half.
func overload(t *testing.T, capacity float64, answer time.Duration, behind sample.Time) (taken float64, longest time.Duration) {
	const gateways, size, every, length = 40, 10_000, 100 * sample.Millisecond, time.Minute
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithTimeout(t.Context(), length)
		defer stop()
		var queued, all atomic.Int64
		start := time.Now()
		gate := NewGate(2, func(context.Context) {
			round := answer + time.Duration(float64(queued.Swap(0))*float64(every)/gateways/capacity)
			if time.Since(start) > length/2 {
				longest = max(longest, round)
			}
			time.Sleep(round)
		})
		var work sync.WaitGroup
		work.Go(func() { gate.Run(ctx) })
		for range gateways {
			work.Go(func() {
				place, through := gate.NewPlace(), sample.Now()-behind
				for ; chans.Sleep(ctx, time.Duration(through-sample.Now())) && place.Enter(ctx) == nil; through += every {
					queued.Add(1)
					all.Add(1)
					place.Leave(log.Entry{Span: sample.Span{To: through}, Data: make([]byte, size)})
				}
			})
		}
		work.Wait()
		taken = float64(all.Load()) / gateways * float64(every) / float64(length)
	})
	return taken, longest
}

func TestAStarvedFarmSpendsMostOfItsTimeWorking(t *testing.T) {
	if taken, longest := overload(t, 0.6, 300*time.Millisecond, 5*sample.Second); taken < 0.38 || longest > 3*losingTime/2 {
		t.Errorf("it took %.2f, in rounds of up to %v", taken, longest)
	}
}

func TestAFarmThatGainsKeepsItsHelpingsShort(t *testing.T) {
	if taken, longest := overload(t, 3, 20*time.Millisecond, 10*sample.Minute); taken < 2.5 || longest > 2*helpingTime {
		t.Errorf("it took %.2f, in rounds of up to %v", taken, longest)
	}
}
