package simulation

import (
	"flag"
	"fmt"
	"slices"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/client"
	"github.com/windsnap/windsnap/internal/report"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// Every story gets the whole audit. What follows play is only what is stricter than that.

var long = flag.Bool("long", false, "play the stories that last for hours at their full length")

func quickOrLong(quick, full sample.Time) sample.Time {
	if *long {
		return full
	}
	return quick
}

func allComplete(r *run) {
	if len(r.alerts) == 0 || len(r.alerts) != len(r.expected) {
		r.Errorf("%d alerts, want %d", len(r.alerts), len(r.expected))
	}
	for _, a := range r.alerts {
		if a.State != api.Complete {
			r.Errorf("%s is %s: %+v", r.describe(a), a.State, r.picture(a).Missing)
		}
	}
}

// partialFor wants one alert, which lacks raw samples for one of some reasons only.
func partialFor(reasons ...report.Reason) func(*run) {
	return func(r *run) {
		if len(r.alerts) != 1 || r.alerts[0].State != api.Partial {
			r.Fatalf("want one partial alert, got %+v", r.alerts)
		}
		for _, m := range r.picture(r.alerts[0]).Missing {
			if m.Stream.Step == 0 && !slices.Contains(reasons, report.Reason(m.Reason)) {
				r.Errorf("%v lacks samples for the reason %s", m.Stream, m.Reason)
			}
		}
	}
}

func (r *run) picture(a api.Alert) api.Picture {
	p, err := r.groups[0].api.Picture(r.ctx, a.ID, 0)
	r.check(err)
	return p
}

func (r *run) list(g *group) []api.Alert {
	alerts, err := g.api.Alerts(r.ctx, client.AlertSearch{})
	r.check(err)
	return alerts
}

func (r *run) snapshots() int {
	ids := map[string]bool{}
	for _, a := range r.alerts {
		ids[a.Snapshot] = true
	}
	return len(ids)
}

// everyRule trips each kind of rule at about the same time.
func everyRule(at sample.Time) *script {
	s := small(rawLimit, rolling, twoInputs, acrossTurbines, storm)
	s.trip(rawLimit, 1, 1, at)
	s.trip(rolling, 1, 2, at-6*second)
	s.trip(twoInputs, 1, 3, at-second)
	s.trip(acrossTurbines, 1, 1, at-500*milli)
	s.trip(storm, 1, 0, at)
	return s
}

func TestAnyOneEdgeCanFail(t *testing.T) {
	for _, kind := range []faultKind{powerOff, pause, isolate, deaf, mute} {
		for machine := 1; machine <= 3; machine++ {
			t.Run(fmt.Sprint(kind, " ", machine), func(t *testing.T) {
				s := everyRule(10 * second)
				s.add(fault{kind: kind, at: 10*second - 50*milli, length: 20 * second, farm: 1, machine: machine})
				play(t, s, nil, func(r *run) {
					allComplete(r)
					var slowest sample.Time
					for _, h := range r.feeds.alerts {
						slowest = max(slowest, h.atFarm-sample.Time(h.first.Time))
					}
					if r.Logf("the slowest alert took %.3f s", slowest.Seconds()); slowest > 2*second {
						r.Fail()
					}
				})
			})
		}
	}
}

func TestWokenPrimaryIsFenced(t *testing.T) {
	s := small(flapper)
	s.trip(flapper, 1, 0, 2*second) // Every edge has a task that is about to fire.
	s.add(fault{kind: pause, at: 4 * second, length: 9 * second, farm: 1, machine: leader})
	play(t, s, nil, allComplete)
}

func TestMachinesFail(t *testing.T) {
	for name, faults := range map[string][]fault{
		"the leader dies at the peak": {{kind: kill, at: 10*second + 100*milli, length: never, farm: 1, machine: leader}},
		"blackout before":             {{kind: blackout, at: 9 * second, length: 20 * second, farm: 1}},
		"blackout after":              {{kind: blackout, at: 10*second + 300*milli, length: 20 * second, farm: 1}},
		"empty disk":                  {{kind: wipe, at: 12 * second, length: 3 * second, farm: 1, machine: leader}},
		"old disk":                    {{kind: oldDisk, at: 12 * second, length: 3 * second, farm: 1, machine: leader}},
		"slow disk":                   {{kind: slowDisk, at: 8 * second, length: 40 * second, farm: 1, machine: leader, value: 5}},
		"full disk":                   {{kind: fullDisk, at: 8 * second, length: minute, farm: 1, machine: leader}},
		"an edge is replaced": {
			{kind: addEdge, at: 9 * second, farm: 1},
			{kind: retire, at: 12 * second, farm: 1, machine: 1},
			{kind: powerOff, at: 20 * second, length: never, farm: 1, machine: 1},
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := everyRule(10 * second)
			s.add(faults...)
			play(t, s, nil, allComplete)
		})
	}
}

func TestDiskStaysFull(t *testing.T) {
	for machine := 1; machine <= 3; machine++ {
		t.Run(fmt.Sprint(machine), func(t *testing.T) {
			s := everyRule(40 * second)
			s.add(fault{kind: fullDisk, at: second, length: 75 * second, farm: 1, machine: machine})
			play(t, s, func(r *run) {
				r.at(75*second, func() {
					r.expect()
					r.alerts = r.list(r.groups[0])
					allComplete(r)
				})
			}, nil)
		})
	}
}

func TestAlertsGoOnWithoutQuorum(t *testing.T) {
	s := small(rawLimit)
	s.edges = 4
	s.trip(rawLimit, 1, 0, 10*second)
	s.add(fault{kind: pause, at: 2 * second, length: minute, farm: 1, machine: 3}, fault{kind: pause, at: 2 * second, length: minute, farm: 1, machine: 4})
	play(t, s, func(r *run) {
		r.at(11*second, func() {
			alerts := r.list(r.groups[1])
			if len(alerts) != 3 || alerts[0].State != api.Pending {
				r.Errorf("a second after three anomalies, the farm shows %+v", alerts)
			}
		})
	}, allComplete)
}

func TestShownAlertOutlivesItsMachineAndItsData(t *testing.T) {
	s := small(rawLimit)
	s.trip(rawLimit, 1, 0, 10*second)
	s.events = append(s.events, sim.Event{Type: sim.Death, Farm: 1, At: 12 * second})
	for machine := 1; machine <= 3; machine++ {
		s.add(fault{kind: fullDisk, at: 9 * second, length: 50 * second, farm: 1, machine: machine})
	}
	s.add(fault{kind: powerOff, at: 13 * second, length: never, farm: 1, machine: 1}, fault{kind: kill, at: 13 * second, length: second, farm: 1, machine: 2})
	play(t, s, nil, func(r *run) {
		if len(r.alerts) != 3 {
			r.Errorf("%d alerts are left of 3", len(r.alerts))
		}
	})
}

func TestLosingCopies(t *testing.T) {
	everything := rule{"everything", "read nacelle temp | alert if above 70 | snapshot everything from whole farm", rawLimit.anomaly}
	twoDeaths := func(apart sample.Time) *script {
		s := small(everything)
		s.edges, s.turbines = 5, 4
		s.trip(everything, 1, 1, 22*second)
		s.add(fault{kind: powerOff, at: 20*second - apart, length: never, farm: 1, machine: 1}, fault{kind: powerOff, at: 20 * second, length: never, farm: 1, machine: 2})
		return s
	}
	t.Run("one after the other", func(t *testing.T) { play(t, twoDeaths(3*second), nil, allComplete) })
	t.Run("both at once", func(t *testing.T) {
		play(t, twoDeaths(0), nil, func(r *run) {
			partialFor(report.CopiesLost)(r)
			if progress := r.picture(r.alerts[0]).Progress; progress.Whole < progress.Streams/2 {
				r.Errorf("two of five edges took %+v with them", progress)
			}
		})
	})
}

func TestHeadquartersFails(t *testing.T) {
	for machine := 1; machine <= 3; machine++ {
		t.Run(fmt.Sprint("machine ", machine, " is cut off"), func(t *testing.T) {
			s := everyRule(15 * second)
			s.hq = 3
			s.add(fault{kind: isolate, at: second, length: 50 * second, machine: machine})
			play(t, s, func(r *run) {
				r.at(50*second, func() {
					others := slices.Delete(slices.Clone(r.groups[0].machines), machine-1, machine)
					if alerts := r.list(&group{api: r.client(others...)}); len(alerts) == 0 || alerts[0].State != api.Complete {
						r.Errorf("the other two have %+v", alerts)
					}
				})
			}, allComplete)
		})
	}
	t.Run("all lose power as a snapshot is saved, and one for good", func(t *testing.T) {
		s := everyRule(10 * second)
		s.hq = 3
		play(t, s, func(r *run) {
			r.at(40*second, func() {
				for !slices.ContainsFunc(r.list(r.groups[0]), func(a api.Alert) bool { return a.State == api.Complete }) {
					r.sleepUntil(r.now() + 10*milli)
				}
				// The farm goes too, so that it can't send anything again.
				for _, m := range r.groups[1].machines {
					r.halt(m, true)
				}
				saved := slices.DeleteFunc(r.list(r.groups[0]), func(a api.Alert) bool { return a.State != api.Complete })
				for _, start := range r.strike(&fault{kind: blackout})[1:] {
					start()
				}
				r.sleepUntil(r.now() + 10*second)
				check := &audit{run: r}
				for _, a := range saved {
					if check.checkSamples(a); r.picture(a).Alert.State != api.Complete || len(check.violations) > 0 {
						r.Errorf("%s is no longer whole: %v", r.describe(a), check.violations)
					}
				}
				for _, m := range r.groups[1].machines {
					r.boot(m)
				}
			})
		}, allComplete)
	})
}

func TestLinkOutage(t *testing.T) {
	length := quickOrLong(6*minute, 24*sample.Hour)
	s := small(rawLimit, rolling)
	s.turbines = 1
	for at := 5 * second; at < length; at += length / 5 {
		s.trip(rawLimit, 1, 1, at)
		s.trip(rolling, 1, 1, at+20*second)
	}
	// The gateways no longer have the first alerts' samples, so those come from the disks.
	s.add(fault{kind: linkDown, at: second, length: length, farm: 1}, fault{kind: blackout, at: length - 20*second, length: 5 * second, farm: 1})
	play(t, s, nil, allComplete)
}

func TestLinkFails(t *testing.T) {
	for _, f := range []fault{{kind: linkDeaf}, {kind: linkMute}, {kind: linkFade, value: 1e5}, {kind: linkLoss, value: 0.1}} {
		t.Run(string(f.kind), func(t *testing.T) {
			s := everyRule(10 * second)
			f.at, f.length, f.farm = 11*second, 25*second, 1
			// The next leader must learn from headquarters what is saved: the audit watches the link.
			s.add(f, fault{kind: kill, at: 39 * second, length: 2 * second, farm: 1, machine: leader})
			play(t, s, nil, func(r *run) {
				if allComplete(r); len(r.traffic.saved) == 0 {
					r.Error("no piece was seen on the link")
				}
			})
		})
	}
}

func TestSecondStormDuringUpload(t *testing.T) {
	s := small(storm)
	s.farms = 2
	for farm := 1; farm <= 2; farm++ {
		s.trip(storm, farm, 0, 10*second)
		s.trip(storm, farm, 0, 25*second)
		s.add(fault{kind: linkFade, at: second, length: minute, farm: farm, value: 5e4})
	}
	play(t, s, nil, func(r *run) {
		if allComplete(r); len(r.alerts) != 36 || r.snapshots() != 4 {
			r.Errorf("two storms on two farms made %d alerts in %d snapshots", len(r.alerts), r.snapshots())
		}
	})
}

func TestFlappingSensor(t *testing.T) {
	length := quickOrLong(2*minute, sample.Hour)
	s := small(flapper)
	s.turbines = 1
	s.trip(flapper, 1, 1, second)
	s.events[0].For = length
	play(t, s, nil, func(r *run) {
		if allComplete(r); len(r.alerts) != int(length/flapper.anomaly.Period) {
			r.Errorf("%d alerts", len(r.alerts))
		}
	})
}

func TestOtherFarmsLinkIsDown(t *testing.T) {
	s := small(otherFarms)
	s.farms, s.turbines = 2, 2
	s.trip(otherFarms, 1, 1, 10*second)
	s.add(fault{kind: linkDown, at: second, length: 100 * second, farm: 2})
	play(t, s, func(r *run) {
		r.at(95*second, func() { // The first farm has shipped its part, and let go of it.
			p, err := r.groups[1].api.Picture(r.ctx, r.list(r.groups[1])[0].ID, 0)
			if r.check(err); p.Alert.State != api.Collecting || !p.AtHQ {
				r.Errorf("the farm says that the alert is %s and lacks %+v", p.Alert.State, p.Missing)
			}
		})
	}, allComplete)
}

func TestSourcesFail(t *testing.T) {
	for name, c := range map[string]struct {
		sim.Event
		check func(*run)
	}{
		"reboot":             {sim.Event{Type: sim.Reboot, At: 25 * second, For: 5 * second}, partialFor(report.SourceSilent, "source_restarted")},
		"gap":                {sim.Event{Type: sim.Gap, At: 25 * second, For: second}, partialFor("sequence_gap")},
		"death":              {sim.Event{Type: sim.Death, At: 14 * second}, partialFor(report.SourceSilent)},
		"two-minute replay":  {sim.Event{Type: sim.Outage, At: second, For: 2 * minute}, allComplete},
		"clock is hours off": {sim.Event{Type: sim.Clock, At: -10 * minute, Value: 3 * 3600}, allComplete},
		"clock steps":        {sim.Event{Type: sim.Clock, At: 8 * second, Value: -3600}, allComplete},
	} {
		t.Run(name, func(t *testing.T) {
			s := small(rolling)
			s.trip(rolling, 1, 1, 5*second)
			c.Farm, c.Turbine = 1, 1
			s.events = append(s.events, c.Event)
			play(t, s, nil, c.check)
		})
	}
}

func TestAlertOnANewFarm(t *testing.T) {
	s := small(rawLimit)
	s.fresh = true
	s.trip(rawLimit, 1, 1, second)
	play(t, s, nil, partialFor(report.SourceSilent))
}

func TestEditsInMidSnapshot(t *testing.T) {
	s := everyRule(10 * second)
	s.add(fault{kind: editRule, at: 9 * second, rule: 2}, fault{kind: editCatalog, at: 11 * second}, fault{kind: editRule, at: 30 * second, rule: 4})
	play(t, s, func(r *run) {
		r.at(20*second, func() { r.check(r.groups[0].api.RemoveRule(r.ctx, 3)) })
	}, func(r *run) {
		if rule, err := r.groups[1].api.Rule(r.ctx, 2); err != nil || rule.Version != 3 {
			r.Errorf("the farm runs %+v, %v", rule, err)
		}
		allComplete(r)
	})
}
