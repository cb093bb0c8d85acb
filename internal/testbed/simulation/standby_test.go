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

// A line gateway is answered without the late holder, and never sends those samples again. Its switch changes all the while.
func TestAnAnswerWithoutAHolderIsFollowedByMoreTrouble(t *testing.T) {
	const at = 61*second + 30*milli
	dies := fault{kind: powerOff, at: at, length: 6 * second, farm: 1, machine: 4}
	for name, faults := range map[string][]fault{
		"the holder was only slow": {{kind: pause, at: at, length: 380 * milli, farm: 1, machine: 4}},
		"the other dies too":       {dies, {kind: powerOff, at: at + 350*milli, length: 6 * second, farm: 1, machine: 5}},
		"the other dies instead":   {{kind: pause, at: at, length: 380 * milli, farm: 1, machine: 4}, {kind: powerOff, at: at + 350*milli, length: 6 * second, farm: 1, machine: 3}},
	} {
		for _, isTwin := range []bool{false, true} {
			t.Run(fmt.Sprint(name, " ", isTwin), func(t *testing.T) {
				both := rule{"both", "read nacelle temp | alert if above 70 | snapshot only tap position, power", rawLimit.anomaly}
				s := small(both)
				s.edges, s.turbines, s.fresh, s.taps = 5, 5, true, []tap{{0, 0}}
				s.gateways = []habit{{protocol: line, components: []string{"nacelle", "grid", tapComponent}, ownStamps: true}}
				if isTwin {
					s.gateways[0].becomeTwin(secondFeed{})
				}
				for i := range sample.Time(6) {
					s.taps = append(s.taps, tap{at + i*150*milli, float64(1 + i)})
				}
				s.trip(both, 1, 0, at-30*second+150*milli)
				s.add(faults...)
				play(t, s, nil, completeAlerts(s.turbines))
			})
		}
	}
}
