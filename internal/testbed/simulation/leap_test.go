package simulation

import (
	"strings"
	"testing"

	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// A slow clock that is put right leaves the same pause as a delay that ends in a silence. The record's words must allow for either.
func TestAPauseAtALeapMayBeTheClocks(t *testing.T) {
	s := loneTurbine(line, oldestFirst)
	s.befall(0, sim.Clock, -10*minute, 0, -12)
	s.befall(0, sim.Clock, 30*second, 0, 0)
	s.trip(rawLimit, 1, 1, 35*second)
	play(t, s, nil, func(r *run) {
		missing := r.picture(r.alerts[0]).Missing
		if len(missing) == 0 {
			r.Errorf("it lists no pause")
		}
		for _, m := range missing {
			if !strings.Contains(m.Detail, "silent") || !strings.Contains(m.Detail, "clock") {
				r.Errorf("it says of %v: %s", m.Stream, m.Detail)
			}
		}
	})
}
