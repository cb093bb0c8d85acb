package simulation

import (
	"testing"

	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// A piece of the window is due at 42.9 s, and only the first edge's disk syncs its last samples. That disk is then lost in a
// blackout, in which the gateway forgets them too. The steps are sealed without them, so headquarters must not have them.
func TestSamplesThatOneDiskHadGoWithIt(t *testing.T) {
	const slow, cut = 42800 * milli, 44 * second
	s := loneTurbine(line, oldestFirst)
	s.seed, s.rules = 3, []rule{twoInputs} // With this seed, the other disks keep nothing that they had not synced.
	s.trip(twoInputs, 1, 1, 20*second)
	for _, machine := range []int{2, 3} {
		s.add(fault{kind: slowDisk, at: slow, length: cut - slow, farm: 1, machine: machine, value: 2.2})
	}
	s.add(fault{kind: blackout, at: cut, length: second, farm: 1}, fault{kind: wipe, at: cut, length: 10 * second, farm: 1, machine: 1})
	s.befall(0, sim.Reboot, cut, 2*second, 0)
	play(t, s, nil, func(r *run) {
		for _, m := range r.picture(r.alerts[0]).Missing {
			if m.Stream.Step > 0 {
				r.Errorf("a step lacks %+v", m)
			}
		}
	})
}
