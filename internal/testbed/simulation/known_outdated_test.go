//go:build known

package simulation

import "testing"

// This is expected to fail: see known/README.md. The second farm's alert reaches headquarters while the first has yet to send its late change.
func TestKnownAnotherFarmsShareHasItsLateChanges(t *testing.T) {
	everywhere := rule{"everywhere", "read wind speed | critical if above 50 m/s | snapshot only tap position from all farms", otherFarms.anomaly}
	s := lateChangeAt15()
	s.farms, s.rules = 2, append(s.rules, everywhere)
	s.trip(savesSwitch, 1, 1, 35*second)
	s.trip(everywhere, 2, 1, 5*second)
	s.add(fault{kind: linkDown, at: 75 * second, length: 40 * second, farm: 1}, fault{kind: linkDown, at: second, length: 89 * second, farm: 2})
	play(t, s, hasTheChangeWhenComplete(3), nil)
}
