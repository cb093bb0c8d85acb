package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// Stories of promises 6 and 10: what is acknowledged is kept, judged and served at the time that it was sent with.

// onEach plays a story with all of a turbine's sensors on each of some protocols.
func onEach(t *testing.T, spoken []kind, story func(t *testing.T, s *script)) {
	for _, p := range spoken {
		t.Run(string(p), func(t *testing.T) {
			s := small()
			s.gateways = []habit{{protocol: protocol(p), components: slices.Clone(components), every: 500 * milli}}
			story(t, s)
		})
	}
}

var (
	fieldProtocols = protocols[1:]
	// switchProtocols leaves out Sparkplug, where a lost connection leaves a switch's value unknown.
	switchProtocols = protocols[:3]
)

// split moves some components to a second gateway, which it returns.
func (s *script) split(moved ...string) *habit {
	second := s.gateways[0]
	second.components = moved
	s.gateways[0].components = slices.DeleteFunc(s.gateways[0].components, func(c string) bool { return slices.Contains(moved, c) })
	s.gateways = append(s.gateways, second)
	return &s.gateways[len(s.gateways)-1]
}

// befall adds an event of one of the first turbine's gateways, or with zero of all.
func (s *script) befall(gateway int, typ sim.Type, at, length sample.Time, value float64) {
	s.mishaps = append(s.mishaps, mishap{sim.Event{Type: typ, Farm: 1, Turbine: 1, At: at, For: length, Value: value}, gateway})
}

// standing wants a number of alerts to stand, which shows that the story has caused what it was meant to.
func standing(count int) func(*run) {
	return func(r *run) {
		if len(r.alerts) != count {
			r.Errorf("%d alerts stand, want %d", len(r.alerts), count)
		}
	}
}

func TestPowerCutJustAfterAnAlert(t *testing.T) {
	for name, gatewayToo := range map[string]bool{"for 150 s": false, "of the gateway too": true} {
		t.Run(name, func(t *testing.T) {
			onEach(t, protocols, func(t *testing.T, s *script) {
				s.rules, s.turbines, s.sync, s.gateways[0].every = []rule{rawLimit}, 1, 8*time.Millisecond, 0
				model, err := sim.New(s.seed, s.catalog())
				if err != nil {
					t.Fatal(err)
				}
				hot := 40*second + model.Turbine(1, 1).Phase // The time of a sample, and of its message.
				s.trip(rawLimit, 1, 1, hot)
				cut := fault{kind: blackout, at: hot + 20*milli, length: 150 * second, farm: 1}
				if gatewayToo {
					cut.length = 10 * second
					s.befall(0, sim.Reboot, cut.at, 5*second, 0)
				}
				s.add(cut)
				s.trip(rawLimit, 1, 1, cut.at+cut.length+20*second)
				play(t, s, nil, func(r *run) {
					// Sparkplug's last second may go with the power, and the first alert with it.
					isKept := !gatewayToo || s.gateways[0].protocol != sparkplug
					if isKept && sample.Time(r.listed[0].Time) != r.origin+hot {
						r.Errorf("the first alert is %s", r.describe(r.listed[0]))
					}
				})
			})
		})
	}
}

func TestAlertJustAfterABlackout(t *testing.T) {
	onEach(t, protocols, func(t *testing.T, s *script) {
		s.rules, s.turbines = []rule{rolling}, 2
		s.add(fault{kind: blackout, at: 40 * second, length: 5 * second, farm: 1})
		s.trip(rolling, 1, 0, 38*second)
		play(t, s, nil, completeAlerts(2))
	})
}

func TestLongHoldAcrossABlackout(t *testing.T) {
	fiveMinutes := rule{"five minutes", "read nacelle temp | alert if above 70 for 5m | snapshot only power",
		sim.Event{Type: sim.Step, Kind: "nacelle temp", Value: 85, For: 310 * second}}
	onEach(t, protocols, func(t *testing.T, s *script) {
		s.rules, s.turbines = []rule{fiveMinutes}, 1
		s.trip(fiveMinutes, 1, 1, second)
		s.add(fault{kind: blackout, at: 270 * second, length: 5 * second, farm: 1})
		play(t, s, nil, completeAlerts(1))
	})
}

func TestFastClockIsPutRightByAReboot(t *testing.T) {
	s := small(rawLimit)
	s.befall(0, sim.Clock, -10*minute, 0, 1.9)
	s.befall(0, sim.Reboot, 10*second, 200*milli, 0)
	s.befall(0, sim.Clock, 10*second, 0, 0)
	s.trip(rawLimit, 1, 1, 10*second+200*milli)
	play(t, s, nil, standing(1))
}

func TestSecondGatewaySendsEveryFiveSeconds(t *testing.T) {
	onEach(t, fieldProtocols, func(t *testing.T, s *script) {
		s.rules = []rule{everything}
		s.split("nacelle").every = 5 * second
		s.trip(everything, 1, 1, 11*second)
		play(t, s, nil, completeAlerts(1))
	})
}

func TestClockStepsBackTwoSeconds(t *testing.T) {
	onEach(t, protocols, func(t *testing.T, s *script) {
		s.rules = []rule{rawLimit}
		s.befall(0, sim.Clock, 20*second, 0, -2)
		s.trip(rawLimit, 1, 1, 20*second+300*milli)
		play(t, s, nil, standing(1))
	})
}

func TestSwitchOnAClockThatIsAhead(t *testing.T) {
	onEach(t, switchProtocols, func(t *testing.T, s *script) {
		s.rules, s.taps = []rule{savesSwitch, tapIsHigh}, []tap{{5 * second, 3}}
		s.split(tapComponent)
		s.befall(2, sim.Clock, -10*minute, 0, 8)
		s.trip(savesSwitch, 1, 1, 50*second)
		play(t, s, nil, completeAlerts(1+s.turbines))
	})
}

func TestTwoChangesInOneTimestamp(t *testing.T) {
	onEach(t, []kind{kind(line), kind(mqttJSON)}, func(t *testing.T, s *script) {
		s.rules, s.taps = []rule{whileTapped}, []tap{{5 * second, 1}, {5 * second, 0}, {30 * second, 1}}
		s.gateways[0].components = append(s.gateways[0].components, tapComponent)
		s.trip(whileTapped, 1, 1, 10*second)
		s.trip(whileTapped, 1, 1, 32*second)
		play(t, s, nil, completeAlerts(1))
	})
}

func TestBadSamplesRaiseNothing(t *testing.T) {
	onEach(t, protocols, func(t *testing.T, s *script) {
		s.rules = []rule{rawLimit}
		s.befall(0, badQuality, 4*second, 3*second, 1)
		s.trip(rawLimit, 1, 1, 5*second)
		s.trip(rawLimit, 1, 1, 10*second)
		play(t, s, nil, completeAlerts(1))
	})
}

func TestFrozenEdgeShiftsNoClock(t *testing.T) {
	onEach(t, protocols, func(t *testing.T, s *script) {
		s.rules = []rule{everything}
		s.add(fault{kind: pause, at: 5 * second, length: 20 * second, farm: 1, machine: 1})
		s.trip(everything, 1, 1, 20*second)
		play(t, s, nil, completeAlerts(1))
	})
}

func TestHistorianThatIsSteadilyBehind(t *testing.T) {
	onEach(t, fieldProtocols, func(t *testing.T, s *script) {
		s.rules = []rule{rawLimit}
		s.befall(0, sim.Clock, -10*minute, 0, -20)
		s.trip(rawLimit, 1, 1, 40*second)
		play(t, s, nil, completeAlerts(1))
	})
}

func TestMessagesSplitAMoment(t *testing.T) {
	onEach(t, fieldProtocols, func(t *testing.T, s *script) {
		s.rules, s.gateways[0].every, s.gateways[0].most = []rule{everything}, 10*second, 1000
		s.trip(everything, 1, 1, 21*second)
		play(t, s, nil, completeAlerts(1))
	})
}

func TestOwnTimestamps(t *testing.T) {
	onEach(t, protocols, func(t *testing.T, s *script) {
		s.rules, s.gateways[0].ownStamps = []rule{rolling}, true
		s.trip(rolling, 1, 1, second)
		play(t, s, nil, completeAlerts(1))
	})
}

func TestBacklogNewestFirst(t *testing.T) {
	onEach(t, fieldProtocols, func(t *testing.T, s *script) {
		s.rules, s.gateways[0].backlog = []rule{rolling}, newestFirst
		s.befall(0, sim.Outage, 5*second, 40*second, 0)
		s.trip(rolling, 1, 1, 10*second)
		play(t, s, nil, completeAlerts(1))
	})
}

// The backlog is older than any gateway is expected to keep, and another turbine's alert wants it too.
func TestBacklogOfALongOutage(t *testing.T) {
	onEach(t, protocols, func(t *testing.T, s *script) {
		s.rules, s.turbines, s.gateways[0].every = []rule{everything}, 2, 2*second
		s.befall(0, sim.Outage, 5*second, quickOrLong(4*minute, 17*minute), 0)
		s.trip(everything, 1, 1, 20*second)
		s.trip(everything, 1, 2, 90*second)
		play(t, s, nil, func(r *run) {
			completeAlerts(2)(r)
			if first := r.picture(r.alerts[1]).Revisions[0]; *long && first.State != api.Partial {
				r.Error("the second alert's first record waited for the backlog")
			}
		})
	})
}

// The second farm has sent all that it was asked for, and forgotten the cut, when a change from within the window arrives.
func TestLateChangeAtAnotherFarm(t *testing.T) {
	everywhere := rule{"everywhere", "read wind speed | critical if above 50 m/s | snapshot only tap position from all farms", otherFarms.anomaly}
	s := small(everywhere)
	s.farms, s.turbines, s.taps = 2, 2, []tap{{-minute, 1}, {20 * second, 2}}
	s.gateways = []habit{{protocol: batch, components: components}, {protocol: line, components: []string{tapComponent}, steady: true}}
	s.mishaps = []mishap{{sim.Event{Type: sim.Outage, Farm: 2, Turbine: 1, At: 15 * second, For: 70 * second}, 2}}
	s.trip(everywhere, 1, 1, 10*second)
	play(t, s, nil, func(r *run) {
		completeAlerts(1)(r)
		if revisions := r.picture(r.alerts[0]).Revisions; len(revisions) < 2 || revisions[0].State != api.Complete {
			r.Errorf("the revisions are %+v", revisions)
		}
	})
}

// The clock steps while its gateway is cut off. Only the backlog's last samples show how far.
func TestFastClockIsFirstSeenInABacklog(t *testing.T) {
	for _, c := range []struct {
		protocol
		ahead float64
		order
	}{{line, 8, oldestFirst}, {mqttJSON, 3600, oldestFirst}, {sparkplug, 8, newestFirst}, {line, 3600, anyOrder}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			s := small(rawLimit)
			s.turbines = 1
			s.gateways = []habit{{protocol: c.protocol, components: slices.Clone(components), every: 500 * milli, backlog: c.order}}
			s.befall(0, sim.Outage, 5*second, 100*second, 0)
			s.befall(0, sim.Clock, 10*second, 0, c.ahead)
			s.trip(rawLimit, 1, 1, 50*second)
			play(t, s, nil, func(r *run) {
				completeAlerts(1)(r)
				if late := sample.Time(r.alerts[0].Time) - r.origin - 50*second; late > clockTolerance+beat {
					r.Errorf("%s is dated %v s late", r.describe(r.alerts[0]), late.Seconds())
				}
			})
		})
	}
}
