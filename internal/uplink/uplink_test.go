package uplink

import (
	"flag"
	"maps"
	"slices"
	"testing"
	"testing/synctest"
	"time"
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
