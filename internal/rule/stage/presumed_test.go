package stage_test

import (
	"bytes"
	"testing"

	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/rule/stage"
	"github.com/windsnap/windsnap/internal/sample"
)

func TestAPresumedHearingCountsOnlyForAKeyWithNoPeriodicSensor(t *testing.T) {
	for _, c := range []struct {
		read    []plan.Sensors
		quality sample.Quality
		want    []string
	}{
		{[]plan.Sensors{{Kind: shake}, {Kind: setpoint}}, sample.Presumed, []string{"30 raised warn"}},
		{[]plan.Sensors{{Kind: shake}, {Kind: setpoint}}, 0, nil},
		{[]plan.Sensors{{Kind: setpoint}}, sample.Presumed, nil},
	} {
		cond := &plan.Condition{
			Read:  c.read,
			Tests: []plan.Test{{Severity: plan.Warn, Check: plan.Silent, For: 20 * second, Group: plan.Turbine}},
		}
		task := stage.New(cond, smallFleet(), 1, stage.Partition{Turbine: 1}, epoch)
		task.HearApart()
		task.Hear(1, shaking(1, 10, 0))
		restated := shaking(1, 100, 0)
		restated.Kind, restated.Quality = setpoint, bytes.Repeat([]byte{byte(c.quality)}, restated.Count)
		task.Hear(1, restated)
		wantEvents(t, task.Advance(epoch+100*second, nil), c.want...)
	}
}
