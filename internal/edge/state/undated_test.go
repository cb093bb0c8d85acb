package state_test

import (
	"testing"

	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
)

func TestADoubtAboutTimesOutlastsABlackout(t *testing.T) {
	const began = sample.Hour
	farm := state.State{Undated: []state.Undated{{Settled: began, Until: began + sample.Minute}}}
	if got := farm.Unproved(began + 3*sample.Minute); len(got) > 0 {
		t.Errorf("a farm that has listened still has %+v", got)
	}
	farm.Deaf = sample.Spans{{From: began + sample.Second, To: began + 3*sample.Minute}}
	if soon, later := farm.Unproved(began+3*sample.Minute), farm.Unproved(began+4*sample.Minute); len(soon) != 1 || len(later) != 0 {
		t.Errorf("at a blackout's end it has %+v, and a minute later %+v", soon, later)
	}
}
