package crowd

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
)

func TestWaitCountsTheGoroutinesThatWantAProcessor(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	for Wait() > 0 { // The test's own are soon asleep.
	}
	var isOver atomic.Bool
	var all sync.WaitGroup
	for range 3 {
		all.Go(func() {
			for !isOver.Load() {
			}
		})
	}
	for range 3 {
		if got := Wait(); got < 3 {
			t.Errorf("it counted %d of 3", got)
		}
	}
	isOver.Store(true)
	all.Wait()
}
