package flow

import (
	"strings"
	"testing"

	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/rule/stage"
	"github.com/windsnap/windsnap/internal/snapshot/records"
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
		for reason, turbines := range f.blind() {
			if (turbines[0] == 1) != strings.Contains(reason, "stopped at a fault") {
				t.Errorf("turbines %v: %q", turbines, reason)
			}
		}
	})
}

func TestAPanicInASealCostsOnlyThatSeal(t *testing.T) {
	story(t, average, func(f *farm) {
		f.heatFarm()
		f.runUntil(81)
		sealer := f.runner.sealer
		broken := &sealing{rule: &records.Rule{}} // It has no catalogue, and no steps.
		sealer.mu.Lock()
		sealer.alerts[broken.Alert] = broken
		sealer.mu.Unlock()
		sealer.queueResums([]resum{{broken, make([]records.Seal, 1)}})
		task := f.runner.placed.Load().list[0]
		task.mu.Lock()
		task.front.stages = &stage.Task{}
		task.mu.Unlock()
		f.mark(true, 1, 2)
		f.runUntil(83)
		f.wantSealed()
	})
}
