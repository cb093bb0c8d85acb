package flow

import (
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
)

func TestASlowBacklogSharesFewReviewsOnABusyEdge(t *testing.T) {
	story(t, hot, func(f *farm) {
		f.cutOff(1, 5, 65)
		f.heatUp(1, 58, 60)
		f.runUntil(100)
		f.inject(faults{lag: time.Second})
		task, ends := f.runner.placed.Load().tasks[state.Slot{Line: 1, Turbine: 1}], map[sample.Time]bool{}
		for s := range sample.Time(60) {
			f.replay(1, 5+s, 6+s)
			f.runUntil(101 + s)
			task.mu.Lock()
			ends[task.restUntil] = true
			task.mu.Unlock()
		}
		if t.Log(len(ends), "reviews"); len(ends) > 14 {
			t.Errorf("it took %d reviews", len(ends))
		}
		f.runUntil(175)
		if alerts := f.alerts(); len(alerts) != 1 || alerts[0].Standing != confirmed {
			t.Errorf("the alerts are %+v", alerts)
		}
	})
}

// The reviews were slow only for want of a network, and the backlog keeps coming after that is back.
func TestARestEndsWithTheHoldupThatMadeItLong(t *testing.T) {
	story(t, hot, func(f *farm) {
		f.cutOff(1, 5, 65)
		f.heatUp(1, 40, 41)
		f.runUntil(100)
		f.inject(faults{lag: 2 * time.Second})
		task, s := f.runner.placed.Load().tasks[state.Slot{Line: 1, Turbine: 1}], sample.Time(0)
		restsLong := func() bool {
			task.mu.Lock()
			defer task.mu.Unlock()
			return task.restUntil > sample.Now()+6*second
		}
		for ; !restsLong(); s++ {
			if s > 30 {
				t.Fatal("the task took no long rest")
			}
			f.replay(1, 5+s, 6+s)
			f.runUntil(101 + s)
		}
		f.inject(faults{recovered: sample.Now()})
		for more := range sample.Time(3) {
			f.replay(1, 39+more, 40+more)
			f.runUntil(101 + s + more)
		}
		if alerts := f.alerts(); len(alerts) != 1 {
			t.Errorf("the alerts are %+v", alerts)
		}
	})
}
