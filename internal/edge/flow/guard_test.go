package flow

import (
	"strings"
	"testing"

	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/rule/stage"
)

func TestATaskThatPanicsStopsAloneAndSaysSo(t *testing.T) {
	story(t, hot, func(f *farm) {
		f.heatUp(1, 10, 15)
		f.heatUp(2, 10, 15)
		f.runUntil(5)
		broken := f.runner.placed.Load().tasks[state.Slot{Line: 1, Turbine: 1}]
		broken.mu.Lock()
		broken.front.stages = &stage.Task{}
		broken.mu.Unlock()
		f.runUntil(30)
		f.want(life{confirmed})
		if f.waiver(1).Through > f.at(5) {
			t.Error("it has vouched for time that it did not judge")
		}
		for reason, turbines := range f.runner.Coverage()[0].Blind {
			if (turbines[0] == 1) != strings.Contains(reason, "stopped at a fault") {
				t.Errorf("turbines %v: %q", turbines, reason)
			}
		}
	})
}
