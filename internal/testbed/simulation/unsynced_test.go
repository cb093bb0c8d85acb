package simulation

import (
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// A farm and its gateways lose power just after the batches that end a piece or a window, before the disks' next beat.
// If a sample were in only one of the piece and the seal, the two would differ for good.
func TestPowerCutAsAWindowEnds(t *testing.T) {
	const alertAt = 5500 * milli
	for name, ends := range map[string]sample.Time{"a piece": alertAt + 28500*milli, "the seal": alertAt + 30*second} {
		t.Run(name, func(t *testing.T) {
			s := spread(acrossTurbines)
			s.hz = 50
			s.trip(acrossTurbines, 1, 1, 5*second)
			cut := ends + 97*milli
			s.add(fault{kind: blackout, at: cut, length: 10 * second, farm: 1})
			if name == "the seal" { // The piece is made again afterwards.
				s.add(fault{kind: linkDown, at: cut - second, length: 5 * second, farm: 1})
			}
			s.events = append(s.events, sim.Event{Type: sim.Reboot, Farm: 1, At: cut, For: 5 * second})
			play(t, s, nil, func(r *run) {
				if at := sample.Time(r.alerts[0].Time) - r.origin; at != alertAt {
					r.Errorf("the alert is at %.3f s, so the cut misses its moment", at.Seconds())
				}
			})
		})
	}
}
