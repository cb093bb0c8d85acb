package flow

import (
	"slices"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/edge/edgetest"
	"github.com/windsnap/windsnap/internal/edge/state"
)

func TestALimitCatchesUpBeforeRulesThatLookFarBack(t *testing.T) {
	const long = "read nacelle temp | rolling mean 1 min | alert if above 150"
	story(t, long, func(f *farm) {
		var command state.Command
		f.Read(func(s *state.State) {
			command.Config = edgetest.NextConfig(s, append(slices.Repeat([]string{long}, 100), hot)...)
		})
		f.Apply(command)
		f.runUntil(60)
		// One fetch for each of the 202 tasks now takes 6 s in all.
		f.inject(faults{lag: 500 * time.Millisecond})
		f.restart()
		f.heatUp(2, 60, 61)
		f.runUntil(64)
		if alerts := f.alerts(); len(alerts) != 1 {
			t.Errorf("there are %d alerts", len(alerts))
		}
	})
}
