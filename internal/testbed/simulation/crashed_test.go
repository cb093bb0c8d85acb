package simulation

import (
	"fmt"
	"testing"
)

// In one world the gate shuts just before the power cut, and the disk drops that commit. In the other nothing has changed.
func TestAGateIsUnsureAfterTheOnlyEdgeCrashesUntilItIsReported(t *testing.T) {
	for how, last := range map[faultKind][]tap{oldDisk: {{39800 * milli, 0}}, powerOff: nil} {
		t.Run(fmt.Sprint(how), func(t *testing.T) {
			s := small(whileTapped)
			s.edges, s.turbines = 1, 1
			s.taps = append(append([]tap{{-minute, 1}}, last...), tap{150 * second, 0}, tap{151 * second, 1})
			s.gateways = []habit{{protocol: line, components: []string{tapComponent}}, {protocol: line, components: components}}
			s.add(losing(how, 5*second, 1)...)
			s.trip(whileTapped, 1, 1, 100*second)
			s.trip(whileTapped, 1, 1, 190*second)
			play := play
			if how == oldDisk { // The audit takes a disk to keep what it has synced.
				play = playUnchecked
			}
			play(t, s, func(r *run) {
				r.at(39750*milli, func() {
					only := r.groups[1].machines[0]
					only.oldDisk = only.disk.Crash(nil)
				})
			}, func(r *run) {
				r.sleepUntil(max(r.now(), 230*second))
				alerts := r.list(r.groups[0])
				if len(alerts) != 2 {
					r.Fatalf("its alerts are %+v", alerts)
				}
				for _, a := range alerts {
					want := "edge_crashed"
					if window(a).From > r.origin+151*second {
						want = ""
					}
					r.wantUnsure(a, want)
				}
			})
		})
	}
}
