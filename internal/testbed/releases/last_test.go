//go:build releases && linux

package releases

import (
	"slices"
	"testing"

	"github.com/windsnap/windsnap/api"
)

// Alerts come throughout, and each mix of releases has to confirm one before the next machine changes.
func TestAFleetOfTheLastReleaseIsUpgradedGoesBackAndIsUpgradedAgain(t *testing.T) {
	f := newFleet(t, last, 3)
	turbine, all := f.startTurbine(), slices.Concat(f.hq, f.edges)
	seen := f.firstOf(1, anyAlert)
	for _, release := range []string{today, last, today} {
		for _, m := range all {
			m.run(release)
			f.ready(all...)
			seen = f.firstOf(1, func(a api.Alert) bool { return a.Time > seen.Time && a.Standing == api.Confirmed })
		}
	}
	spikes := turbine.calm()
	for _, m := range all {
		f.alerts(m, spikes, complete)
	}
}
