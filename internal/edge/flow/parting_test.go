package flow

import (
	"testing"

	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// meetEpisodesWhileCutOff gives the edge only the end of the first turbine's episode, and all of the second's.
func meetEpisodesWhileCutOff(f *farm) {
	f.runUntil(9)
	f.inject(faults{noQuorum: true, cutOffUntil: f.at(16)})
	f.heatUp(1, 10, 30)
	f.heatUp(2, 10, 30)
	f.lack(1, series.Hole{Span: f.span(9, 12), Reason: records.EdgesAway, Open: true})
	f.runUntil(18)
	if shown := f.notices(); len(shown) != 1 || shown[0].Alert.Key.Turbine != 2 {
		f.t.Fatalf("want only the second turbine's alert, got %+v", shown)
	}
}

func TestAnEdgeThatWasCutOffShowsNoAlertForTheMiddleOfAnEpisode(t *testing.T) {
	story(t, hot, meetEpisodesWhileCutOff)
}

func TestItShowsThatAlertIfItThenFindsNoFarm(t *testing.T) {
	story(t, hot, func(f *farm) {
		meetEpisodesWhileCutOff(f)
		if f.runUntil(20); len(f.notices()) != 2 {
			f.t.Errorf("the notices are %+v", f.notices())
		}
	})
}
