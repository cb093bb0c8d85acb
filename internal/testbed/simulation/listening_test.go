package simulation

import (
	"testing"

	"github.com/windsnap/windsnap/client"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// One edge runs on, cut off from everything, while the others are down. Its gateways never stop.
func TestALoneEdgeThatIsCutOffMakesNoSilence(t *testing.T) {
	s := small(silent)
	s.add(away(pause, 1, 5_000, 30_000), away(kill, 2, 5_000, 30_000), away(kill, 3, 5_000, 30_000))
	play(t, s, nil, func(r *run) {
		r.wantUnjudged(r.groups[0].api, 10*second, 39*second)
		if len(r.listed) > 0 {
			r.Errorf("it has raised %s", r.describeListed())
		}
	})
}

// With no quorum and no gateway, two edges hear each other. Both lose power before they can tell the ledger.
func TestListeningOutlivesARestart(t *testing.T) {
	s := small(silent)
	s.edges, s.turbines = 4, 1
	s.add(away(kill, 3, 2_000, 50_000), away(kill, 4, 2_000, 50_000), away(powerOff, 1, 30_000, 32_000), away(powerOff, 2, 30_000, 32_000))
	s.befall(0, sim.Silence, 10*second, 18*second, 0)
	play(t, s, nil, standing(1))
}

// The node's edge is alone from 42 s, and hears it until 54 s.
func TestAQuietNodeInABlackoutAfterALostQuorum(t *testing.T) {
	s := small(savesSwitch)
	s.turbines, s.taps = 1, []tap{{-minute, 1}}
	s.gateways = []habit{{protocol: batch, components: components}, {protocol: sparkplug, components: []string{tapComponent}, every: 500 * milli}}
	s.add(away(powerOff, 1, 42_000, 56_000), away(powerOff, 3, 42_000, 56_000))
	s.add(away(powerOff, 2, 54_000, 56_000))
	s.trip(savesSwitch, 1, 1, 35*second)
	play(t, s, nil, standing(1))
}

// It hears gateways again a moment before it finds its leader. Its windows have run on past the last samples that it had.
func TestAnEdgeThatReturnsRaisesNothingForTheTimeItWasAway(t *testing.T) {
	mean := rule{"mean", "read nacelle temp | rolling mean 10s | alert if above 70 | snapshot only power",
		sim.Event{Type: sim.Step, Kind: "nacelle temp", Value: 85, For: 25 * second}}
	s := small(mean)
	s.turbines = 6
	s.trip(mean, 1, 0, 3300*milli)
	s.add(away(pause, 2, 10_050, 25_000), away(mute, 2, 24_000, 29_000))
	play(t, s, nil, func(r *run) {
		if len(r.listed) != s.turbines {
			r.Errorf("it has raised %s", r.describeListed())
		}
	})
}

// The restart has the second silence found from the logs.
func TestSilenceOnASlightlyFastClockSaysSinceWhen(t *testing.T) {
	s := small(silent)
	s.turbines = 1
	s.befall(0, sim.Clock, -10*minute, 0, 1.9)
	s.trip(silent, 1, 1, 10*second)
	s.trip(silent, 1, 1, 50*second)
	s.add(away(kill, 1, 51_000, 52_000), away(kill, 2, 54_000, 55_000), away(kill, 3, 57_000, 58_000))
	play(t, s, nil, func(r *run) {
		standing(2)(r)
		for _, a := range r.alerts {
			if off := (sample.Time(a.SilentSince)-r.origin)%(40*second) - 10*second; max(off, -off) > beat {
				r.Errorf("%s is silent since %.1f s after its last arrival", r.describe(a), off.Seconds())
			}
		}
	})
}

// The gateways leave as the other edges do. They have stopped, or else they are with those edges, and all is well there.
func TestAnEdgeThatHearsNoGatewaySaysThatItJudgesNoSilence(t *testing.T) {
	t.Run("stopped", func(t *testing.T) { gatewaysLeave(t, true, standingAlone(3)) })
	t.Run("elsewhere", func(t *testing.T) { gatewaysLeave(t, false, standingAlone(0)) })
}

func gatewaysLeave(t *testing.T, haveStopped bool, check func(*run)) {
	s := small(silent)
	if haveStopped {
		s.add(away(kill, 2, 5_000, 45_000), away(kill, 3, 5_000, 45_000))
		s.events = []sim.Event{{Type: sim.Outage, Farm: 1, At: 6 * second, For: 35 * second}}
	} else {
		s.add(away(isolate, 1, 5_000, 45_000))
	}
	play(t, s, func(r *run) {
		r.at(30*second, func() { r.wantUnjudged(r.groups[1].machines[0].api, 10*second, 29*second) })
	}, check)
}

// standingAlone is standing, with none withdrawn.
func standingAlone(count int) func(*run) {
	return func(r *run) {
		if standing(count)(r); len(r.listed) != count {
			r.Errorf("it has raised %s", r.describeListed())
		}
	}
}

func (r *run) wantUnjudged(of *client.API, from, to sample.Time) {
	rules, err := of.Rules(r.ctx)
	if err != nil {
		r.Error(err)
		return
	}
	var unjudged sample.Spans
	for _, span := range rules[0].Coverage.Farms[0].Unjudged {
		unjudged = unjudged.Add(spanOf(span))
	}
	if !unjudged.Covers(sample.Span{From: r.origin + from, To: r.origin + to}) {
		r.Errorf("the rule's coverage is %+v", rules[0].Coverage)
	}
}
