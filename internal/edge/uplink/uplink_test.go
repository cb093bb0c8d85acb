package uplink

import (
	"flag"
	"maps"
	"math"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/testbed/memnet"
)

// These tests run in virtual time, so the machine's speed plays no part.

var seeds = flag.Uint64("seeds", 12, "how many patterns of packet loss each timed test tries")

// within plays a story on every seed, and checks its slowest alert.
func within(t *testing.T, limit time.Duration, machines int, loss float64, story func(*rig)) {
	t.Parallel()
	var times []time.Duration
	for seed := range *seeds {
		synctest.Test(t, func(t *testing.T) {
			r := newRig(t, seed, machines, loss)
			story(r)
			if times = append(times, r.slowest()); times[seed] > limit {
				t.Errorf("seed %d: an alert took %v, the 300 ms of travel included", seed, times[seed])
			}
		})
	}
	slices.Sort(times)
	t.Logf("the slowest alert of each seed: median %v, worst %v", times[len(times)/2], times[len(times)-1])
}

func (r *rig) storm() {
	for range 30 {
		r.raise(201)
		time.Sleep(10 * time.Millisecond)
	}
}

func TestAStormCrossesALossyLinkInOneTrip(t *testing.T) {
	within(t, 2*oneWay, 1, 0.02, (*rig).storm)
}

func TestAPendingAlertDoesNotWaitForTheLedger(t *testing.T) {
	within(t, 2*oneWay, 1, 0.02, func(r *rig) {
		a := &records.Alert{Farm: 1, Rule: 1, Time: sample.Now(), Raised: sample.Now()}
		r.Read(func(*state.State) { r.pending = map[records.AlertID]*records.Alert{a.ID(): a} })
		for range 3 {
			r.uplink.Changed()
			time.Sleep(100 * time.Millisecond)
		}
		// The link is down as it is committed, so only the pending copy is acknowledged.
		time.Sleep(oneWay / 3)
		r.world.Cut(r.sockets[0], r.greeted()[0])
		r.Read(func(s *state.State) {
			committed := &state.Alert{Alert: *a}
			committed.Snapshot, r.pending = "s1", nil
			s.Alerts[a.ID()] = committed
			s.MarkUnsent(a.ID())
		})
		r.uplink.Changed()
		time.Sleep(10 * time.Second)
		r.Read(func(s *state.State) {
			if len(r.copies) != 2 || r.copies[0].Snapshot != "" || r.copies[1].Snapshot != "s1" || len(s.Unsent) > 0 {
				r.t.Errorf("headquarters got %+v, and the ledger has %d unsent", r.copies, len(s.Unsent))
			}
		})
	})
}

func TestAlertsSoonGoRoundADeadMachine(t *testing.T) {
	within(t, 2*time.Second, 3, 0.02, func(r *rig) {
		r.machines[r.greeted()[0]].PowerOff()
		for range 30 {
			r.raise(1)
			time.Sleep(100 * time.Millisecond)
		}
	})
}

func TestAShortOutageKeepsTheConnection(t *testing.T) {
	const outage = 1500 * time.Millisecond
	within(t, outage+4*oneWay, 3, 0.005, func(r *rig) {
		r.world.Partition(r.sockets, slices.Collect(maps.Keys(r.machines)))
		r.raise(1)
		time.Sleep(outage)
		r.world.Heal()
		time.Sleep(5 * time.Second)
		if greeted := r.greeted(); len(greeted) != 1 {
			r.t.Errorf("the farm greeted %v", greeted)
		}
	})
}

func TestAnOutageOnAQuietLinkIsDatedFromItsStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 1, 1, 0)
		r.mute.Store(true)
		time.Sleep(time.Minute)
		r.world.Partition(r.sockets, slices.Collect(maps.Keys(r.machines)))
		cut := sample.Now()
		time.Sleep(30 * time.Second)
		if link := r.uplink.Link(); link.Up || (link.LastContact-cut).Seconds() < -2 || (link.LastContact-cut).Seconds() > 1 {
			t.Errorf("up is %v, and the last contact was %.1f s from the cut", link.Up, (link.LastContact - cut).Seconds())
		}
	})
}

func TestHeadquartersIsToldAtOnceAndSoonAgainWhenTheFarmHearsLess(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 1, 1, 0)
		for left := healthEvery; left >= 0; left-- {
			r.hearing.Store(int64(left))
			for _, wait := range []time.Duration{2 * statusEvery, healthAgain * statusEvery} {
				since := sample.Now()
				time.Sleep(wait)
				r.mu.Lock()
				if last := r.healths[len(r.healths)-1]; last < since {
					t.Errorf("with %d groups left, no health came in %s", left, wait)
				}
				r.mu.Unlock()
			}
		}
	})
}

// After an outage, a rule that rings now and then has as many alerts waiting as a storm has.
func TestARulesFewAlertsOvertakeAnothersFlood(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRigOver(t, 1, 1, memnet.Conditions{Delay: oneWay, Bits: 20e3, Queue: 2 * time.Second}, 20e3)
		var last records.AlertID
		r.Read(func(farm *state.State) {
			for ago := 3200; ago > 0; ago-- {
				a := records.Alert{Farm: 1, Rule: 1, Severity: plan.Critical, Snapshot: "s1", Time: sample.Now() - sample.Time(ago)*sample.Second, Value: math.Sqrt(float64(ago))}
				if a.Cleared = a.Time + 1; ago%40 == 1 {
					a.Rule = 2
				}
				last, farm.Alerts[a.ID()] = a.ID(), &state.Alert{Alert: a}
				farm.MarkUnsent(last)
			}
		})
		r.uplink.Changed()
		time.Sleep(oneWay + 3*time.Second)
		r.Read(func(*state.State) {
			if r.arrived[last] == 0 {
				t.Error("the last of them has not arrived")
			}
		})
	})
}

func TestAnActiveAlertOvertakesABacklogOfItsOwnRule(t *testing.T) {
	for name, lessen := range map[string]func(*records.Alert){
		"that has cleared": func(a *records.Alert) { a.Cleared = a.Time + 1 },
		"of warnings":      func(a *records.Alert) { a.Severity = plan.Warn },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r := newRigOver(t, 1, 1, memnet.Conditions{Delay: oneWay, Bits: 20e3, Queue: 2 * time.Second}, 20e3)
				var last records.AlertID
				r.Read(func(farm *state.State) {
					for ago := 3200; ago >= 0; ago-- {
						a := records.Alert{Farm: 1, Rule: 1, Severity: plan.Critical, Snapshot: "s1", Time: sample.Now() - sample.Time(ago)*sample.Second, Value: math.Sqrt(float64(ago))}
						if ago > 0 {
							lessen(&a)
						}
						last, farm.Alerts[a.ID()] = a.ID(), &state.Alert{Alert: a}
						farm.MarkUnsent(last)
					}
				})
				r.uplink.Changed()
				time.Sleep(oneWay + time.Second)
				r.Read(func(*state.State) {
					if r.arrived[last] == 0 {
						t.Error("it has not arrived")
					}
				})
			})
		})
	}
}
