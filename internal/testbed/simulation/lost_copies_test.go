package simulation

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// Stories of what one disk, or both, can lose.

// The link is down, so the record is read from the logs as they are after the last disk has gone.
func TestDisksAreReplacedInTurnAfterAnEdgeHasStoodIn(t *testing.T) {
	s := small(everything)
	s.trip(everything, 1, 1, 10*second)
	s.add(
		fault{kind: linkDown, at: milli, length: 200 * second, farm: 1},
		away(kill, 1, 5_000, 25_000), away(wipe, 3, 130_000, 131_000), away(wipe, 2, 160_000, 161_000),
	)
	play(t, s, nil, completeAlerts(1))
}

func TestTwoEdgesAreRetiredAtOnce(t *testing.T) {
	s := small(everything)
	s.edges, s.turbines, s.sync = 5, 4, 20*time.Millisecond
	s.gateways = []habit{{protocol: line, components: slices.Clone(components), every: 500 * milli}} // It can't send anything again.
	s.trip(everything, 1, 1, second)
	play(t, s, func(r *run) {
		r.at(10*second, func() {
			edges := r.groups[1].machines
			for i, m := range edges[:2] {
				m.retiring = true
				r.insist(func() error { return edges[3+i].api.Retire(r.ctx, m.name) })
			}
		})
	}, completeAlerts(1))
}

func TestAnEdgeWithTheOnlyCopyIsNotRetired(t *testing.T) {
	s := small(rawLimit)
	s.edges, s.turbines = 5, 4
	s.add(away(powerOff, 1, 5_000, 100_000), away(wipe, 2, 6_000, 7_000))
	play(t, s, func(r *run) {
		r.at(80*second, func() {
			farm := r.groups[1]
			for _, m := range []*machine{farm.machines[0], farm.machines[2]} {
				refusal, _ := errors.AsType[*api.Error](farm.machines[4].api.Retire(r.ctx, m.name))
				if refusal == nil || !strings.Contains(refusal.Error(), "only copy") {
					r.Errorf("retiring %s gives %v", m.name, refusal)
				}
			}
		})
	}, nil)
}

// Only headquarters knows that the farm had a past, and what the first record still lacks.
func TestAFarmOfOneEdgeGetsANewDisk(t *testing.T) {
	s := small(rawLimit)
	s.edges, s.turbines = 1, 2
	s.gateways = []habit{{protocol: line, components: slices.Clone(components), every: 500 * milli}}
	s.trip(rawLimit, 1, 1, 30*second)
	s.trip(rawLimit, 1, 2, 60*second)
	s.add(away(wipe, 1, 42_000, 43_000))
	play(t, s, nil, func(r *run) {
		standing(2)(r)
		for _, a := range r.alerts {
			for _, m := range r.picture(a).Missing {
				if m.Reason != "copies_lost" || sample.Time(m.Through) > r.origin+44*second {
					r.Errorf("%v lacks %s as %s", m.Stream, r.relative(spanOf(m.Span)), m.Reason)
				}
			}
		}
	})
}

// scrubbed is when each log has first read all its blocks.
const scrubbed = 5 * minute

// smallBlocks is a budget with room for a story, at which the log is packed every 10 s.
var smallBlocks = new(int64(8))

func TestADamagedBlockIsReadFromTheOtherDisk(t *testing.T) {
	s := small(everything)
	s.holdMB, s.turbines = smallBlocks, 1
	s.trip(everything, 1, 1, 10*second)
	s.add(fault{kind: linkDown, at: milli, length: 200 * second, farm: 1})
	play(t, s, func(r *run) { r.at(100*second, func() { r.damageBlocks(r.groups[1].machines[0]) }) }, func(r *run) {
		completeAlerts(1)(r)
		r.sleepUntil(scrubbed) // The record has not read all of the damage.
	})
}

func TestDamageThatNobodyReadsIsRepaired(t *testing.T) {
	s := small()
	s.holdMB, s.turbines, s.hz = smallBlocks, 1, 2
	play(t, s, func(r *run) {
		r.at(30*second, func() { r.damageBlocks(r.groups[1].machines[0]) })
		r.at(31*second, func() {
			if r.loneSamples(r.groups[1], sample.Now()-second) == "" {
				r.Error("nothing was damaged")
			}
		})
		r.at(scrubbed, func() {})
	}, nil)
}

// damageBlocks inverts a few bytes of each tail that has an index. One alone might fall in a frame's head, which is not needed.
func (r *run) damageBlocks(m *machine) {
	paths, _ := m.disk.Files(logFolder)
	paths = slices.DeleteFunc(paths, func(path string) bool { return !strings.HasSuffix(path, ".index") })
	if len(paths) == 0 {
		r.Error("the log has no index")
	}
	for _, path := range paths {
		for _, fraction := range []float64{0.3, 0.31, 0.32} {
			r.check(m.disk.Flip(path[:strings.LastIndex(path, "-")]+".tail", fraction))
		}
	}
}

// A stand-in keeps the old value. The change that follows is lost with both of its disks.
func TestAChangeIsLostWithItsDisks(t *testing.T) {
	for _, p := range []protocol{line, mqttJSON} {
		t.Run(fmt.Sprint(p), func(t *testing.T) {
			s := small(savesSwitch)
			s.edges, s.turbines, s.taps = 5, 1, []tap{{second, 1}, {50 * second, 2}}
			s.gateways = []habit{{protocol: p, components: append(slices.Clone(components), tapComponent), every: 500 * milli}}
			s.add(away(kill, 1, 5_000, 30_000), away(wipe, 1, 110_000, 115_000), away(wipe, 2, 110_000, 115_000))
			s.trip(savesSwitch, 1, 1, 170*second)
			play(t, s, nil, partialFor("copies_lost"))
		})
	}
}

// The edges that are left have all of the input, whatever those that died once held.
func TestAnAlertOnASwitchEndsWhileTwoEdgesAreDown(t *testing.T) {
	for name, apart := range map[string]sample.Time{"together": 0, "in turn": 75 * second} {
		t.Run(name, func(t *testing.T) {
			s := small(rule{name: "code", text: "read tap position | alert if it is 3 | snapshot only power"})
			opens := 60*second + apart
			s.edges, s.turbines, s.taps = 5, 5, []tap{{second, 1}, {opens, 3}, {opens + 10*second, 1}}
			s.gateways = []habit{{protocol: line, components: append(slices.Clone(components), tapComponent), every: 500 * milli}}
			s.add(
				fault{kind: kill, at: 30 * second, length: opens + 10*second, farm: 1, machine: 4},
				fault{kind: kill, at: 30*second + apart, length: opens + 10*second - apart, farm: 1, machine: 5},
			)
			play(t, s, func(r *run) {
				r.at(opens+35*second, func() {
					alerts := r.list(r.groups[1])
					if len(alerts) != s.turbines {
						r.Errorf("the farm shows %d alerts", len(alerts))
					}
					for _, a := range alerts {
						if a.Active {
							r.Errorf("25 s after its switch went back, %s is active", r.describe(a))
						}
					}
				})
			}, nil)
		})
	}
}

// hold_mb = 0 stands for an outage that is longer than the log.
func TestTheOutboxShowsThatAWindowsEndsAreWhole(t *testing.T) {
	s := small(rawLimit)
	s.holdMB, s.hz = new(int64(0)), 0.125
	s.gateways = []habit{{protocol: line, components: slices.Clone(components), every: 500 * milli}}
	longer := rawLimit
	longer.anomaly.For = 10 * second
	s.trip(longer, 1, 0, 30*second)
	s.add(fault{kind: linkDown, at: milli, length: 240 * second, farm: 1})
	play(t, s, nil, completeAlerts(s.turbines))
}

// The second turbine's alert shares the snapshot, so the cut shrinks to the first one's gap.
func TestASilenceKeepsItsReasonOnceTheLogHasMovedOn(t *testing.T) {
	s := small(rawLimit)
	s.holdMB, s.turbines = new(int64(0)), 2
	s.gateways = []habit{{protocol: line, components: slices.Clone(components), every: 500 * milli}}
	s.trip(rawLimit, 1, 0, 5*second)
	s.befall(0, sim.Silence, 17*second, 6*second, 0)
	play(t, s, func(r *run) { r.at(200*second, func() {}) }, func(r *run) {
		for _, a := range r.alerts {
			for _, m := range r.picture(a).Missing {
				if m.Reason != "source_silent" {
					r.Errorf("%v lacks %s as %s", m.Stream, r.relative(spanOf(m.Span)), m.Reason)
				}
			}
		}
	})
}

func TestSeedsThatLoseDiskAfterDisk(t *testing.T) {
	allowed, err := parseKinds("")
	if err != nil {
		t.Fatal(err)
	}
	for _, seed := range []uint64{firstOfDisks + 1, firstOfDisks + 2, firstOfDisks + 19} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { play(t, draw(seed, allowed), nil, nil) })
	}
}
