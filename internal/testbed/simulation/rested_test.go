package simulation

import (
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// The source stops while its gateway is still resending. Its last samples raise an alert,
// which shows when the resend ended. The rule's 10 s of silence count from their arrival at the latest.
func TestSilenceIsSeenWhenAReplayEnds(t *testing.T) {
	s := small(silent, rawLimit)
	s.gatewayBits = 5e4
	s.add(fault{kind: blackout, at: second, length: 20 * second, farm: 1})
	s.trip(rawLimit, 1, 1, 23*second)
	s.events = append(s.events, sim.Event{Type: sim.Silence, Farm: 1, Turbine: 1, At: 24 * second, For: minute})
	play(t, s, nil, func(r *run) {
		if len(r.alerts) != 2 {
			r.Fatalf("%d alerts", len(r.alerts))
		}
		replayed, noticed := sample.Time(r.alerts[0].Raised)-r.origin, sample.Time(r.alerts[1].Raised)-r.origin
		if replayed < 34*second || noticed > replayed+10*second+4*second {
			r.Errorf("the replay ended at %.1f s, and the silence was seen at %.1f s", replayed.Seconds(), noticed.Seconds())
		}
	})
}
