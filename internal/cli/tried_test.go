package cli

import (
	"testing"

	"github.com/windsnap/windsnap/api"
)

func TestATryThatJudgedNothingGivesNoCount(t *testing.T) {
	for want, places := range map[string][]api.TriedPlace{
		"It could not be tried on farm 1.":                                                   nil,
		"It could not be tried on farm 1: there was too little to judge.":                    {{}, {}},
		"On farm 1 it would have raised 0 alerts. It could not be tried on 1 of 2 turbines.": {{Tested: true}, {}},
		"On farm 1 it would have raised 0 alerts.":                                           {{Tested: true}},
	} {
		if got := verdictOf(&api.Tried{Farm: 1, Places: places}); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}
