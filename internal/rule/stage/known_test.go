//go:build known

package stage_test

import (
	"testing"

	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/rule/stage"
	"github.com/windsnap/windsnap/internal/sample"
)

// It is expected to fail: see known/INDEX.txt.
func TestKnownCodeOfAGroupThatFirstShowsAfterALongGap(t *testing.T) {
	test := plan.Test{Severity: plan.Warn, Check: plan.Is, Match: &plan.Gate{In: []float64{3, 4}}, Group: plan.Turbine}
	cond := &plan.Condition{Read: []plan.Sensors{{Kind: setpoint}}, Tests: []plan.Test{test}, Clear: plan.Clear{Manual: true}}
	task := stage.New(cond, smallFleet(), 1, stage.Partition{Turbine: 1}, epoch)
	points := []sample.Point{{Time: epoch + second, Value: 4}, {Time: epoch + 180*second, Value: 3}}
	task.Feed(1, new(makeRun(setpoint, 0, [][]sample.Point{points}, 0, len(points))))
	wantEvents(t, task.Advance(epoch+181*second, nil), "1 raised warn", "180 raised warn")
}
