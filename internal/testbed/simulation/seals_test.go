package simulation

import (
	"fmt"
	"slices"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
)

// checkSeals wants each step of a complete record compared with the farm's checksum, unless the farm may have lost its input for good.
func (a *audit) checkSeals(rec *record) {
	mayLose := func(f fault) bool { return f.farm == rec.Alert.Farm && f.is(hurts...) && !f.is(pause, isolate) }
	isRebuilt := slices.ContainsFunc(rec.Provenance.Seals, func(s api.Seal) bool { return s.Rebuilt })
	if isRebuilt && rec.Alert.State == api.Complete && !slices.ContainsFunc(a.faults, mayLose) && !isZero(a.holdMB) && !isZero(a.outboxMB) {
		a.failIn(rec, "promise 11, unchecked", "has a seal that is rebuilt, though nothing was lost")
	}
}

// Headquarters has the whole window. Edges 1 and 2 have the samples, and pause before the step has sealed it.
func TestAPauseOfTwoEdgesLeavesNoSealRebuilt(t *testing.T) {
	for _, end := range []sample.Time{60_000, 250_000} {
		t.Run(fmt.Sprint(end), func(t *testing.T) {
			s := small(rolling)
			s.edges, s.turbines = 5, 1
			s.gateways = []habit{{protocol: line, components: components, every: 500 * milli, roams: true}}
			s.trip(rolling, 1, 1, 5*second)
			s.add(fault{kind: stallRule, at: 40 * second, length: 6 * second, farm: 1, rule: 1})
			s.add(away(pause, 1, 45_000, end), away(pause, 2, 45_000, end))
			play(t, s, nil, completeAlerts(1))
		})
	}
}
