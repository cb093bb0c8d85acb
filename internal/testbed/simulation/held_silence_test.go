package simulation

import (
	"fmt"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// Each gateway has samples throughout, and waits for each answer.
func TestAGatewayThatTheFarmHoldsBackIsNotSilent(t *testing.T) {
	for name, p := range map[string]protocol{"mqtt": mqttJSON, "line": line} {
		t.Run(name, func(t *testing.T) {
			s := loneTurbine(p, oldestFirst)
			s.rules = []rule{silent}
			s.add(fault{kind: overload, value: 0.1, at: 10 * second, length: minute, farm: 1})
			play(t, s, nil, func(r *run) {
				if len(r.listed) > 0 {
					r.Errorf("it has %d silences, such as %s", len(r.listed), r.describe(r.listed[0]))
				}
			})
		})
	}
}

// The gateway sends the same first message again and again, and that has no wind speed.
func TestASensorThatWaitsBehindAnUnansweredMessageIsNotSilent(t *testing.T) {
	s := loneTurbine(mqttJSON, oldestFirst)
	s.rules, s.gateways[0].most = []rule{silent}, 5
	for machine := 1; machine <= 3; machine++ {
		s.add(fault{kind: slowDisk, value: 4, at: 10 * second, length: 30 * second, farm: 1, machine: machine})
	}
	play(t, s, nil, standing(0))
}

func TestAGatewayThatDiesWhileTheFarmIsOverloadedIsSilentAfterThat(t *testing.T) {
	s := small(silent)
	s.turbines, s.gateways = 2, loneTurbine(mqttJSON, oldestFirst).gateways
	s.add(fault{kind: overload, value: 0.1, at: 10 * second, length: 30 * second, farm: 1})
	s.befall(0, sim.Death, 20*second, 0, 0)
	play(t, s, nil, func(r *run) {
		if standing(1)(r); len(r.alerts) == 1 && (r.alerts[0].Turbine != 1 || r.alerts[0].Time > api.Time(r.origin+55*second)) {
			r.Errorf("the silence is %s", r.describe(r.alerts[0]))
		}
	})
}

// crawling has one gateway whose messages of half a second's samples, or less, each wait for slow disks from 10 s on.
func crawling(p protocol, most int, sync float64, length sample.Time) *script {
	s := loneTurbine(p, oldestFirst)
	s.rules, s.gateways[0].most = []rule{silent}, most
	for machine := 1; machine <= 3; machine++ {
		s.add(fault{kind: slowDisk, value: sync, at: 10 * second, length: length, farm: 1, machine: machine})
	}
	return s
}

// wantSilenceAt wants just one to have been listed, at about some time, and shown by another.
func wantSilenceAt(at, shownBy sample.Time) func(*run) {
	return func(r *run) {
		if len(r.listed) != 1 || len(r.alerts) != 1 {
			r.Fatalf("the silences are %s", r.describeListed())
		}
		a := r.alerts[0]
		if off := sample.Time(a.Time) - r.origin - at; max(off, -off) > second || r.feeds.alerts[a.ID].atFarm > r.origin+shownBy {
			r.Errorf("%s was shown at %s", r.describe(a), r.when(r.feeds.alerts[a.ID].atFarm))
		}
	}
}

func TestASilenceRingsWhileItsGatewayIsStillFallingBehind(t *testing.T) {
	s := crawling(line, 70, 1.2, 70*second)
	s.mishaps = []mishap{{Event: sim.Event{Type: sim.Gap, Kind: "wind speed", Farm: 1, Turbine: 1, At: 9 * second, For: 200 * second}}}
	play(t, s, nil, wantSilenceAt(19*second, 60*second))
}

func TestASilenceThatEndsWhileItsGatewayIsHeldBackRings(t *testing.T) {
	s := crawling(line, 70, 1.2, 50*second)
	s.mishaps = []mishap{{Event: sim.Event{Type: sim.Gap, Kind: "wind speed", Farm: 1, Turbine: 1, At: 9 * second, For: 12 * second}}}
	play(t, s, nil, wantSilenceAt(19*second, 60*second))
}

// Each sensor's sample is a message of its own.
func TestAGatewayThatFallsBehindThroughShortWaitsIsNotSilent(t *testing.T) {
	s := crawling(line, 1, 0.4, 40*second)
	s.hz, s.rules = 1, []rule{brieflySilent}
	play(t, s, nil, func(r *run) {
		if len(r.listed) > 0 {
			r.Errorf("the silences are %s", r.describeListed())
		}
	})
}

// The first stream stops, and the second repeats one batch at an edge that is cut off.
func TestATwinWhoseOnlyStreamIsHeldBackIsNotSilent(t *testing.T) {
	s := loneTurbine(line, oldestFirst)
	s.rules, s.gateways[0].most = []rule{silent}, 70
	s.gateways[0].becomeTwin(secondFeed{every: s.gateways[0].every, most: 70})
	s.add(away(kill, 1, 10_000, 40_000), away(kill, 2, 10_000, 40_000))
	play(t, s, nil, standing(0))
}

// Its gateway waits at the edge that is cut off, and then turns to another. The ledger hears of that long after.
func TestASilenceKeepsItsAlertWhenAnEdgeReturnsThatHeldItsGatewayBack(t *testing.T) {
	for _, length := range []sample.Time{14 * second, minute} {
		t.Run(fmt.Sprint(length.Seconds()), func(t *testing.T) {
			s := loneTurbine(line, oldestFirst)
			s.rules = []rule{silent}
			s.add(away(isolate, 2, 10_000, 35_000))
			s.mishaps = []mishap{{Event: sim.Event{Type: sim.Gap, Kind: "wind speed", Farm: 1, Turbine: 1, At: 2 * second, For: length}}}
			play(t, s, nil, wantSilenceAt(12*second, 20*second))
		})
	}
}
