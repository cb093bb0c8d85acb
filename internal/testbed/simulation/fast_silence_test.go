package simulation

import (
	"slices"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// silencesAt wants the first rule to have raised an alert for each of some times, and no other.
func silencesAt(due ...sample.Time) func(*run) {
	return func(r *run) {
		listed := slices.DeleteFunc(slices.Clone(r.listed), func(a api.Alert) bool { return a.Rule != 1 })
		for _, at := range due {
			if !slices.ContainsFunc(listed, func(a api.Alert) bool {
				off := sample.Time(a.Time) - r.origin - at
				return stands(a) && max(off, -off) <= timely+beat
			}) {
				r.Errorf("no silence is dated at %.1f s: %s", at.Seconds(), r.describeListed())
			}
		}
		if len(listed) != len(due) {
			r.Errorf("it has raised %s", r.describeListed())
		}
	}
}

func onEachClock(t *testing.T, story func(t *testing.T, s *script)) {
	onEach(t, protocols, func(t *testing.T, s *script) {
		s.rules, s.turbines, s.gateways[0].every = []rule{silent, rawLimit}, 1, 0
		story(t, s)
	})
}

func TestASilenceOnASlightlyFastClockIsDatedRightly(t *testing.T) {
	onEachClock(t, func(t *testing.T, s *script) {
		s.befall(0, sim.Clock, -10*minute, 0, 1.9)
		s.trip(silent, 1, 1, 10*second)
		s.trip(rawLimit, 1, 1, 35*second)
		s.befall(0, sim.Death, 50*second, 0, 0)
		play(t, s, nil, func(r *run) {
			silencesAt(20*second, 60*second)(r)
			for _, a := range r.alerts {
				if a.Rule == 2 && sample.Time(a.Raised) > r.origin+36*second {
					r.Errorf("%s has waited for the farm's clock", r.describe(a))
				}
			}
		})
	})
}

// By the samples' own times, the first pause is too short for the rule and the second long enough.
func TestAPauseIsAsLongAsItWasThoughItsClockHasStepped(t *testing.T) {
	for name, c := range map[string]struct {
		before, after float64
		pause         sample.Time
		due           []sample.Time
	}{
		"back":    {1.9, 0, 11500 * milli, []sample.Time{20 * second}},
		"forward": {0, 1.9, 9 * second, nil},
	} {
		t.Run(name, func(t *testing.T) {
			onEachClock(t, func(t *testing.T, s *script) {
				s.befall(0, sim.Clock, -10*minute, 0, c.before)
				s.befall(0, sim.Silence, 10*second, c.pause, 0)
				s.befall(0, sim.Clock, 15*second, 0, c.after)
				play(t, s, nil, silencesAt(c.due...))
			})
		})
	}
}

// Each sample comes before the count has run out, with a time that lies after that.
func TestPausesOnASlightlyFastClockThatAreJustShortEnoughRaiseNothing(t *testing.T) {
	onEachClock(t, func(t *testing.T, s *script) {
		s.befall(0, sim.Clock, -10*minute, 0, 1.9)
		for at := 10 * second; at < 40*second; at += 10 * second {
			s.events = append(s.events, sim.Event{Type: sim.Gap, Farm: 1, Turbine: 1, Kind: "wind speed", At: at, For: 9200 * milli})
		}
		play(t, s, nil, silencesAt())
	})
}
