package simulation

import (
	"fmt"
	"testing"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
)

// recalled returns the most time that any gateway of the first farm was asked for again.
func (r *run) recalled() (most sample.Time) {
	byTurbine := map[int]sample.Spans{}
	for _, m := range r.groups[1].machines {
		opened, err := log.Open(log.Options{FS: m.disk.Crash(nil), Dir: logFolder})
		r.check(err)
		for _, e := range opened.Since(0) {
			if e.Flags&log.Recalled != 0 {
				byTurbine[e.Turbine] = byTurbine[e.Turbine].Add(e.Span)
			}
		}
	}
	for _, spans := range byTurbine {
		var length sample.Time
		for _, span := range spans {
			length += span.Len()
		}
		most = max(most, length)
	}
	return most
}

func recalledAtMost(limit sample.Time) func(*run) {
	return func(r *run) {
		allComplete(r)
		if got := r.recalled(); got > limit {
			r.Errorf("a gateway was asked for %.1f s of what the farm had", got.Seconds())
		}
	}
}

func TestABlackoutRecallsNothing(t *testing.T) {
	for first := 1; first <= 3; first++ {
		t.Run(fmt.Sprint("edge ", first, " starts first"), func(t *testing.T) {
			s := twoDeaths(0)
			s.edges, s.faults = 3, nil
			for machine := 1; machine <= s.edges; machine++ {
				f := fault{kind: powerOff, at: 15 * second, length: 5 * second, farm: 1, machine: machine}
				if machine == first {
					f.length -= 1500 * milli
				}
				s.add(f)
			}
			play(t, s, nil, recalledAtMost(0))
		})
	}
}

// The path is so slow that the edges are back long before the gateways have sent all that those had.
func TestARecallEndsWhenTheEdgesReturn(t *testing.T) {
	s := twoDeaths(0)
	s.gatewayBits = 6e4
	s.faults[0].length, s.faults[1].length = 5*second, 5*second
	play(t, s, nil, recalledAtMost(10*second))
}
