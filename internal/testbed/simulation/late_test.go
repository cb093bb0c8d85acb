package simulation

import (
	"fmt"
	"slices"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// Stories of promises 1, 3 and 8: alerts end up right, and reach headquarters, however late their input or their farm's quorum.

func TestOverheatingWhileCutOff(t *testing.T) {
	for _, r := range []rule{hotOrSilent, twoComponents} {
		t.Run(r.name, func(t *testing.T) {
			onEach(t, protocols, func(t *testing.T, s *script) {
				s.rules = []rule{r}
				s.split("nacelle")
				s.befall(2, sim.Outage, 5*second, 20*second, 0)
				s.trip(r, 1, 1, 12*second)
				play(t, s, nil, completeAlerts(1))
			})
		})
	}
}

func TestFarmRuleWithHalfItsTurbinesAway(t *testing.T) {
	count := rule{"count", "read nacelle temp | group by farm | count above 70 | alert if above 4 | snapshot only power", rawLimit.anomaly}
	mean := rule{"mean", "read nacelle temp | group by farm | take average | alert if above 75 | snapshot only power", rawLimit.anomaly}
	onEach(t, protocols, func(t *testing.T, s *script) {
		s.rules, s.turbines = []rule{count, mean}, 6
		for turbine := 1; turbine <= 3; turbine++ {
			for _, at := range []sample.Time{5 * second, 30 * second} {
				s.events = append(s.events, sim.Event{Type: sim.Outage, Farm: 1, Turbine: turbine, At: at, For: 8 * second})
			}
			s.trip(mean, 1, turbine+3, 34*second) // The others are hot, and the farm as a whole is not.
		}
		s.trip(count, 1, 0, 9*second)
		play(t, s, nil, completeAlerts(2))
	})
}

func TestFaultLastsAcrossAnEdit(t *testing.T) {
	s := small(held)
	s.turbines = 1
	s.trip(held, 1, 1, second)
	s.add(fault{kind: changeRule, at: 45 * second, rule: 1, text: "read nacelle temp | alert if above 72 for 90s | snapshot only power"})
	play(t, s, nil, completeAlerts(1))
}

func TestMostEdgesDieWithTheLeader(t *testing.T) {
	for name, returns := range map[string]bool{"for good": false, "beyond the deadline": true} {
		t.Run(name, func(t *testing.T) {
			s := small(rawLimit)
			s.edges = 5
			s.trip(rawLimit, 1, 0, 20*second)
			length, check := never, standing(s.turbines)
			if returns {
				length, check = 6*minute, completeAlerts(s.turbines)
			}
			play(t, s, func(r *run) { r.at(5*second, func() { r.powerOffLeaderAndTwo(length) }) }, check)
		})
	}
}

func (r *run) powerOffLeaderAndTwo(length sample.Time) {
	first := slices.Index(r.groups[1].machines, r.groups[1].leader.Load())
	for i := range 3 {
		r.add(fault{kind: powerOff, at: r.now(), length: length, farm: 1, machine: 1 + (first+i)%r.edges})
		for _, end := range r.strike(&r.faults[i]) {
			if length != never {
				r.at(r.now()+length, end)
			}
		}
	}
}

// An edge that is cut off shows an alert, stores it and loses power. The others raise it too, and then
// more than a farm remembers.
func TestPendingAlertReturnsAfterManyOthers(t *testing.T) {
	if !*long {
		t.Skip("20,000 alerts take minutes: use -long")
	}
	const others, period = 20_100, 1100 * milli
	busy := rule{"busy", "read gearbox bearing temps | warn if above 150 | clear below 100 | snapshot only gearbox bearing temps",
		sim.Event{Type: sim.Flap, Kind: "gearbox bearing temp", Value: 170, Period: period}}
	s := small(rawLimit, busy)
	s.turbines = 40
	busy.anomaly.For = others/sample.Time(6*s.turbines)*period + period
	s.trip(rawLimit, 1, 0, 5*second)
	s.trip(busy, 1, 0, 45*second)
	s.add(fault{kind: fullDisk, at: 4 * second, length: 3 * second, farm: 1, machine: 2}, fault{kind: fullDisk, at: 4 * second, length: 3 * second, farm: 1, machine: 3})
	s.add(fault{kind: powerOff, at: 6500 * milli, length: busy.anomaly.For + 2*minute, farm: 1, machine: 1})
	play(t, s, func(r *run) {
		r.at(6400*milli, func() {
			shown := r.list(&group{api: r.groups[1].machines[0].api})
			if !slices.ContainsFunc(shown, func(a api.Alert) bool { return a.State == api.Pending }) {
				r.Error("the edge shows no pending alert")
			}
		})
	}, standing(s.turbines+int(busy.anomaly.For/period)*6*s.turbines))
}

// The rules are added about 13 s before the origin, and read back from there while their gateways are still away.
func TestBacklogFromBeforeTheRule(t *testing.T) {
	for name, backlog := range map[string]func(*script){
		"at once": func(*script) {},
		"slowly":  func(s *script) { s.gatewayBits = 4e5 },
	} {
		for _, until := range []sample.Time{-12 * second, -8 * second, second} {
			t.Run(fmt.Sprint(name, " at ", until.Seconds()), func(t *testing.T) {
				s := small(twoInputs)
				s.turbines = 1
				s.events = []sim.Event{{Type: sim.Outage, Farm: 1, At: -2 * minute, For: 2*minute + until}}
				s.trip(twoInputs, 1, 1, 12*second)
				backlog(s)
				play(t, s, nil, func(r *run) {
					if completeAlerts(1)(r); r.alerts[0].Revision != 1 || len(r.alerts[0].Without) > 0 {
						r.Errorf("got %+v", r.alerts[0])
					}
				})
			})
		}
	}
}
