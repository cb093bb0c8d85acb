package simulation

import (
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// A gateway that goes round the edges would otherwise wait at every third message, and fall ever further behind.
func TestRetiredEdgeThatStillRunsRefusesAtOnce(t *testing.T) {
	s := small(rawLimit)
	s.gateways = []habit{{protocol: line, components: components, every: second, most: 137, roams: true}}
	s.add(fault{kind: addEdge, at: second, farm: 1}, fault{kind: retire, at: 5 * second, farm: 1, machine: 1})
	s.trip(rawLimit, 1, 0, 40*second)
	play(t, s, nil, func(r *run) {
		completeAlerts(3)(r)
		r.wantShownWithin(2 * second)
	})
}

// wantShownWithin limits the time from each alert's sample to its farm's feed.
func (r *run) wantShownWithin(limit sample.Time) {
	for _, a := range r.alerts {
		if took := r.feeds.alerts[a.ID].atFarm - sample.Time(a.Time); took > limit {
			r.Errorf("%s was shown after %.3f s", r.describe(a), took.Seconds())
		}
	}
}

// The source is heard for a moment after the farm's return, and its silence is only just long enough.
func TestSilenceSoonAfterABlackoutCountsFromTheLastSample(t *testing.T) {
	const back, quiet = 20 * second, 21500 * milli
	s := small(silent)
	s.add(fault{kind: blackout, at: 10 * second, length: back - 10*second, farm: 1})
	s.events = []sim.Event{{Type: sim.Silence, Farm: 1, Turbine: 1, At: quiet, For: 10600 * milli}}
	play(t, s, nil, func(r *run) {
		if len(r.alerts) != 1 || sample.Time(r.alerts[0].Time) > r.origin+quiet+10*second+beat {
			r.Errorf("got %+v", r.alerts)
		}
	})
}

func TestShortBlackoutIsNobodysSilence(t *testing.T) {
	s := small(rule{name: "hardly silent", text: "read wind speed | group by turbine | alert if silent for 1s"})
	s.add(fault{kind: blackout, at: 10 * second, length: 2200 * milli, farm: 1})
	play(t, s, nil, standing(0))
}
