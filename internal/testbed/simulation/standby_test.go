package simulation

import (
	"fmt"
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
)

// endingAtOnce has a window end on every turbine, just after the failure. So the failed edge is the primary of some, the standby of others, and the taker of others.
func endingAtOnce() *script {
	s := small(rawLimit)
	s.hq, s.edges, s.turbines = 3, 5, 10
	for i := range s.turbines {
		s.trip(rawLimit, 1, 1+i, failsAt-30*second+sample.Time(i)*milli)
	}
	return s
}

func TestPicturesDoNotWaitForAnEdgeToBeGivenUp(t *testing.T) {
	for _, f := range []fault{{kind: kill, machine: 4}, {kind: pause, machine: 4}, {kind: powerOff, machine: leader}} {
		t.Run(fmt.Sprint(f.kind), func(t *testing.T) {
			s := endingAtOnce()
			f.at, f.length, f.farm = failsAt, 6*second, 1
			s.add(f)
			play(t, s, nil, picturesWithin(600*milli, second))
		})
	}
}

// A copy settles nothing, so each record must be right whatever becomes of the edges that it came by.
func TestAStandbysCopyIsFollowedByMoreTrouble(t *testing.T) {
	dies := fault{kind: powerOff, at: failsAt, length: 6 * second, farm: 1, machine: 4}
	for name, faults := range map[string][]fault{
		"the primary was only slow": {{kind: pause, at: failsAt, length: 350 * milli, farm: 1, machine: 4}},
		"the standby dies too":      {dies, {kind: powerOff, at: failsAt + 200*milli, length: 6 * second, farm: 1, machine: 5}},
		"the farm loses power":      {dies, {kind: blackout, at: failsAt + 250*milli, length: 3 * second, farm: 1}},
	} {
		t.Run(name, func(t *testing.T) {
			s := endingAtOnce()
			s.add(faults...)
			play(t, s, nil, completeAlerts(s.turbines))
		})
	}
}
