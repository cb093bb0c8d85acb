package simulation

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/windsnap/windsnap/api"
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

func (r *run) describeListed() (text string) {
	for _, a := range r.listed {
		h := r.feeds.alerts[a.ID]
		text += fmt.Sprintf("\n%s, %s, shown at %s and saved at %s", r.describe(a), a.Standing, r.when(h.atFarm), r.when(h.saved))
	}
	return text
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

// part keeps each edge of a farm from all the others. Gateways and the link still reach them.
func (s *script) part(at, length sample.Time) {
	for machine := 1; machine < s.edges; machine++ {
		s.add(fault{kind: isolate, at: at, length: length, farm: 1, machine: machine})
	}
}

// withoutQuorum are ways to lose it from 5 s on, for a length of time.
var withoutQuorum = map[string]func(s *script, length sample.Time){
	"all parted": func(s *script, length sample.Time) { s.part(5*second, length) },
	"one survivor": func(s *script, length sample.Time) {
		s.add(fault{kind: powerOff, at: 5 * second, length: length, farm: 1, machine: 1}, fault{kind: powerOff, at: 5 * second, length: length, farm: 1, machine: 2})
	},
	"two of four": func(s *script, length sample.Time) {
		s.edges = 4
		s.add(fault{kind: pause, at: 5 * second, length: length, farm: 1, machine: 1}, fault{kind: pause, at: 5 * second, length: length, farm: 1, machine: 2})
	},
}

// The first alerts are committed before the quorum goes, and the others are pending.
func TestAlertsClearWithoutAQuorum(t *testing.T) {
	for name, lose := range withoutQuorum {
		t.Run(name, func(t *testing.T) {
			s := small(rawLimit)
			lose(s, 40*second)
			s.trip(rawLimit, 1, 0, 2*second)
			s.events[0].For = 6 * second
			s.trip(rawLimit, 1, 0, 20*second)
			play(t, s, func(r *run) {
				r.at(34*second, func() {
					atHQ := r.list(r.groups[0])
					if len(atHQ) != 6 || slices.ContainsFunc(atHQ, func(a api.Alert) bool { return a.Active }) {
						r.Errorf("after both faults have passed, headquarters shows %+v", atHQ)
					}
				})
			}, func(r *run) {
				completeAlerts(6)(r)
				for _, a := range r.alerts {
					h := r.feeds.alerts[a.ID]
					if late := h.clearedAtFarm - sample.Time(a.Cleared); h.clearedAtFarm == 0 || late > second || h.revivedAtHQ {
						r.Errorf("%s was shown cleared after %.3f s, and active again at headquarters: %t", r.describe(a), late.Seconds(), h.revivedAtHQ)
					}
				}
			})
		})
	}
}

func TestBacklogIsJudgedWithoutAQuorum(t *testing.T) {
	for name, lose := range withoutQuorum {
		t.Run(name, func(t *testing.T) {
			s := small(rawLimit, rolling)
			lose(s, 70*second)
			s.events = []sim.Event{{Type: sim.Outage, Farm: 1, At: 15 * second, For: 25 * second}}
			s.trip(rawLimit, 1, 0, 20*second)
			s.trip(rolling, 1, 0, 20*second)
			play(t, s, nil, func(r *run) {
				completeAlerts(6)(r)
				for _, a := range r.alerts {
					if shown := r.feeds.alerts[a.ID].atFarm; shown > r.origin+44*second {
						r.Errorf("%s was shown at %s", r.describe(a), r.when(shown))
					}
				}
			})
		})
	}
}

func TestAlertsSoonGoOnWhenEveryEdgeIsAlone(t *testing.T) {
	s := small(flapper)
	s.part(5*second, 25*second)
	s.trip(flapper, 1, 0, 5*second)
	play(t, s, nil, func(r *run) {
		completeAlerts(30)(r)
		r.wantShownWithin(3 * second)
	})
}

func TestLoneSurvivorNamesTheTurbinesThatItDoesNotHear(t *testing.T) {
	for p, named := range map[protocol]bool{batch: false, line: true} {
		t.Run(string(p), func(t *testing.T) {
			s := small(rawLimit)
			s.gateways = []habit{{protocol: p, components: components}}
			withoutQuorum["one survivor"](s, 25*second)
			play(t, s, func(r *run) {
				r.at(25*second, func() {
					fleet, err := r.groups[1].machines[2].api.Fleet(r.ctx)
					r.check(err)
					problems := strings.Join(fleet.Farms[0].Edges[2].Problems, " ")
					if !strings.Contains(problems, "acknowledges nothing") || strings.Contains(problems, ": 1, 2, 3.") != named {
						r.Errorf("its problems are %q", problems)
					}
				})
			}, nil)
		})
	}
}

// The gateway was still heard after the quorum had gone, so it is not with an edge that is out of reach.
func TestGatewaysSilenceIsShownWithoutAQuorum(t *testing.T) {
	for name, lose := range withoutQuorum {
		for _, event := range []sim.Type{sim.Outage, sim.Reboot} {
			t.Run(fmt.Sprint(name, " ", event), func(t *testing.T) {
				s := small(silent)
				lose(s, 70*second)
				s.events = []sim.Event{{Type: event, Farm: 1, Turbine: 1, At: 25 * second, For: 20 * second}}
				s.turbines = 6
				play(t, s, nil, func(r *run) {
					standing(1)(r)
					pagedWrongly := func(a api.Alert) bool { return !stands(a) && r.feeds.alerts[a.ID].atFarm < r.origin+75*second }
					if slices.ContainsFunc(r.listed, pagedWrongly) {
						r.Errorf("an edge that could not know showed one of %s", r.describeListed())
					}
					r.wantShownWithin(3 * second)
				})
			})
		}
	}
}

// Two edges hear each other, and the gateways stayed with them.
func TestSilenceOfEveryGatewayIsShownWithoutAQuorum(t *testing.T) {
	s := small(silent)
	withoutQuorum["two of four"](s, 70*second)
	s.events = []sim.Event{{Type: sim.Outage, Farm: 1, At: 25 * second, For: 20 * second}}
	play(t, s, nil, func(r *run) {
		standing(s.turbines)(r)
		r.wantShownWithin(3 * second)
	})
}

// The gateway goes with the edges. To those that are left, it could as well be sending to one of them.
func TestSilenceThatBeginsWithThePartingHasItsRecordInTime(t *testing.T) {
	s := small(silent)
	withoutQuorum["one survivor"](s, 6*minute)
	s.events = []sim.Event{{Type: sim.Outage, Farm: 1, Turbine: 1, At: 5 * second, For: 40 * second}}
	play(t, s, nil, func(r *run) {
		isSavedInTime := func(a api.Alert) bool {
			return a.Turbine == 1 && r.feeds.alerts[a.ID].saved < r.origin+15*second+deadline
		}
		if !slices.ContainsFunc(r.listed, isSavedInTime) {
			r.Errorf("no silence had a record in time, of %s", r.describeListed())
		}
	})
}

// Each edge alone has heard some gateways on time. The others get those batches only when they are sent again.
func TestWhatOnlyAnEdgeThatIsDownHasHeardIsNoSilence(t *testing.T) {
	for _, pair := range []int{1, 3} { // In one of these, the first edge comes back to the leader before it does to the other.
		t.Run(fmt.Sprint(pair), func(t *testing.T) {
			s := small(silent)
			s.turbines = 6
			s.part(5*second, 15*second)
			s.add(fault{kind: isolate, at: 5 * second, length: 20 * second, farm: 1, machine: 1})
			s.add(fault{kind: cutPair, at: 5 * second, length: 30 * second, farm: 1, machine: pair})
			play(t, s, nil, func(r *run) {
				for _, a := range r.listed {
					if stands(a) || r.feeds.alerts[a.ID].vouched {
						r.Errorf("%s stands, or was once confirmed", r.describe(a))
					}
				}
			})
		})
	}
}

// The gateways leave the survivor for an edge that has returned, which has no quorum either.
func TestGatewaysThatChangeEdgesWithoutAQuorum(t *testing.T) {
	s := small(silent)
	s.part(5*second, 50*second)
	s.add(fault{kind: powerOff, at: 5 * second, length: 10 * second, farm: 1, machine: 1}, fault{kind: powerOff, at: 5 * second, length: 50 * second, farm: 1, machine: 2})
	s.add(fault{kind: powerOff, at: 35 * second, length: 20 * second, farm: 1, machine: 3})
	s.events = []sim.Event{{Type: sim.Reboot, Farm: 1, Turbine: 1, At: 30 * second, For: 13 * second}}
	play(t, s, nil, func(r *run) {
		standing(1)(r)
		for _, a := range r.listed {
			if h := r.feeds.alerts[a.ID]; a.Turbine != 1 && h.atFarm < r.origin+55*second {
				r.Errorf("an edge that could not know showed %s", r.describe(a))
			}
		}
	})
}

func TestBacklogsAlertsDoNotWaitForSlowDisks(t *testing.T) {
	s := small(rawLimit)
	for machine := 1; machine <= s.edges; machine++ {
		s.add(fault{kind: slowDisk, at: 5 * second, length: 30 * second, farm: 1, machine: machine, value: 1.2})
	}
	s.events = []sim.Event{{Type: sim.Outage, Farm: 1, Turbine: 1, At: 10 * second, For: 10 * second}}
	s.trip(rawLimit, 1, 1, 12*second)
	play(t, s, nil, func(r *run) {
		completeAlerts(1)(r)
		r.wantShownWithin(10500 * milli) // The outage ends 8 s after the sample, and the gateway takes up to 1 s to connect.
	})
}

// Gateways that move to the survivor are asked for their past, which comes in pieces, the newest first.
func TestSurvivorDoesNotRaiseOldEpisodesAgain(t *testing.T) {
	highest := rule{"highest", "read gearbox temps | group by turbine | take highest | alert if above 95", rolling.anomaly}
	s := small(highest, rolling)
	s.turbines = 1
	s.trip(highest, 1, 1, 8*second)
	s.add(fault{kind: kill, at: minute, length: minute, farm: 1, machine: 1}, fault{kind: kill, at: minute, length: minute, farm: 1, machine: 2})
	play(t, s, nil, func(r *run) {
		for _, a := range r.listed {
			if !stands(a) {
				r.Errorf("it showed %s", r.describe(a))
			}
		}
	})
}

func TestEdgeThatReturnsAloneShowsAlertsSoon(t *testing.T) {
	s := small(rawLimit)
	s.add(fault{kind: blackout, at: 5 * second, length: 10 * second, farm: 1})
	withoutQuorum["one survivor"](s, 30*second)
	s.trip(rawLimit, 1, 0, 17*second)
	play(t, s, nil, func(r *run) {
		completeAlerts(3)(r)
		r.wantShownWithin(second)
	})
}

// The rule is stalled, so it first reads the blackout when an edge is away.
func TestEdgeThatIsAwayMovesNoSilenceAfterABlackout(t *testing.T) {
	s := small(brieflySilent)
	s.events = []sim.Event{{Type: sim.Outage, Farm: 1, Turbine: 1, At: 7 * second, For: 23 * second}}
	s.add(fault{kind: blackout, at: 10 * second, length: 4 * second, farm: 1}, fault{kind: stallRule, at: 17 * second, length: 20 * second, farm: 1})
	s.add(fault{kind: pause, at: 33 * second, length: 20 * second, farm: 1, machine: 2})
	play(t, s, nil, func(r *run) {
		if len(r.listed) != 1 {
			r.Errorf("got %+v", r.listed)
		}
	})
}

// The edge finds that its disk is an old one, and restarts before it can copy what that lacks.
func TestOldDiskIsStillKnownAfterARestart(t *testing.T) {
	s := small(rawLimit)
	s.edges = 5
	s.trip(rawLimit, 1, 1, 10*second)
	s.events = append(s.events, sim.Event{Type: sim.Death, Farm: 1, Turbine: 1, At: 12 * second})
	s.add(fault{kind: linkDown, at: 5 * second, length: 20 * second, farm: 1}, fault{kind: powerOff, at: 13 * second, length: 40 * second, farm: 1, machine: 2})
	s.add(fault{kind: oldDisk, at: 15 * second, length: second, farm: 1, machine: 1}, fault{kind: kill, at: 19 * second, length: second, farm: 1, machine: 1})
	play(t, s, nil, standing(1))
}

// When the edge starts for the second time, its log has entries from just before and just after the blackout.
func TestShortBlackoutStaysNobodysSilenceAfterAnotherRestart(t *testing.T) {
	s := small(rule{name: "hardly silent", text: "read wind speed | group by turbine | alert if silent for 2s"})
	s.add(fault{kind: blackout, at: 10 * second, length: 2500 * milli, farm: 1}, fault{kind: kill, at: 14300 * milli, length: 5 * second, farm: 1, machine: 1})
	play(t, s, nil, standing(0))
}

// The gateways are still off, so no channel moves by itself for a while.
func TestWhatWasKeptIsJudgedAsSoonAsThePowerIsBack(t *testing.T) {
	s := small(rawLimit, acrossTurbines)
	s.turbines = 6
	s.trip(rawLimit, 1, 0, 7*second)
	s.trip(acrossTurbines, 1, 1, 6*second)
	s.events = append(s.events, sim.Event{Type: sim.Reboot, Farm: 1, At: 10 * second, For: 20 * second})
	s.add(fault{kind: stallRule, at: 5 * second, length: 6 * second, farm: 1}, fault{kind: blackout, at: 10 * second, length: 5 * second, farm: 1})
	play(t, s, nil, func(r *run) {
		standing(7)(r)
		for _, a := range r.alerts {
			if shown := r.feeds.alerts[a.ID].atFarm; shown > r.origin+17500*milli {
				r.Errorf("%s was shown at %s", r.describe(a), r.when(shown))
			}
		}
	})
}

// The gateways stay with the edge whose disk is full, and the view still has the dead one.
func TestEdgeWithAFullDiskPassesSamplesOnWithoutAQuorum(t *testing.T) {
	s := small(rawLimit)
	s.add(fault{kind: pause, at: 2 * second, length: 10 * second, farm: 1, machine: 3}, fault{kind: powerOff, at: 8 * second, length: 30 * second, farm: 1, machine: 2})
	s.add(fault{kind: fullDisk, at: 10 * second, length: 25 * second, farm: 1, machine: 1})
	s.trip(rawLimit, 1, 0, 20*second)
	play(t, s, nil, func(r *run) {
		standing(3)(r)
		r.wantShownWithin(second)
	})
}

// One of the three is the leader, which its ledger goes on calling so for a second.
func TestAnySurvivorTakesOverAsSoon(t *testing.T) {
	for survivor := 1; survivor <= 3; survivor++ {
		t.Run(fmt.Sprint(survivor), func(t *testing.T) {
			s := small(rawLimit)
			for _, machine := range []int{survivor%3 + 1, (survivor+1)%3 + 1} {
				s.add(fault{kind: kill, at: 5 * second, length: 10 * second, farm: 1, machine: machine})
			}
			s.trip(rawLimit, 1, 0, 5100*milli)
			play(t, s, nil, func(r *run) {
				completeAlerts(3)(r)
				r.wantShownWithin(2900 * milli)
			})
		})
	}
}
