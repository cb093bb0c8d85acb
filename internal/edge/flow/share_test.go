package flow

import (
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
)

func TestALoneFindingGoesWithTheFirstOfAStorm(t *testing.T) {
	for name, c := range map[string]struct {
		storm, lone int
		want        []sample.Time
	}{
		"all fit":        {0, 3, []sample.Time{0, 1, 2}},
		"a storm":        {100, 0, []sample.Time{0, 1, 2, 3}},
		"behind a storm": {100, 1, []sample.Time{0, 1, 2, 100}},
		"too many lone":  {100, 6, []sample.Time{100, 101, 102, 103}},
	} {
		var findings []state.Finding
		for i := range c.storm + c.lone {
			findings = append(findings, state.Finding{Slot: state.Slot{Line: max(0, i+1-c.storm)}, Time: sample.Time(i)})
		}
		var got []sample.Time
		for _, f := range firstFindings(findings, 4) {
			got = append(got, f.Time)
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("%s: the entry has %v, want %v", name, got, c.want)
		}
	}
}
