package simulation

import (
	"fmt"
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// irregularWindow has sensors with times of their own, and an alert just after some time.
func irregularWindow(at sample.Time) *script {
	s := loneTurbine(line, oldestFirst)
	s.rules, s.gateways[0].ownStamps = []rule{everything}, true
	s.trip(everything, 1, 1, at)
	return s
}

// One of six sensors loses a sample on either side of an end of the window, which is from 10.066 s to 70.066 s.
func TestOneSensorsLossAtTheEdgeOfAWindow(t *testing.T) {
	for sensor, at := range map[int]sample.Time{1: 69966 * milli, 2: 9966 * milli} {
		t.Run(fmt.Sprint(sensor), func(t *testing.T) {
			s := irregularWindow(40 * second)
			s.events = append(s.events, sim.Event{Type: sim.Gap, Farm: 1, Turbine: 1, Kind: "gearbox bearing temp", Sensor: sensor, At: at, For: 200 * milli})
			play(t, s, nil, func(r *run) {
				missing := r.picture(r.alerts[0]).Missing
				if len(missing) != 1 || missing[0].Stream.Sensor != sensor || missing[0].Count != 1 {
					r.Errorf("it lacks %+v", missing)
				}
			})
		})
	}
}

// The gateway is cut off as the window ends, so that some sensors are overdue in it before others.
func TestBacklogFromTheEdgeOfAWindow(t *testing.T) {
	for n := range sample.Time(2) {
		t.Run(fmt.Sprint(int(n)), func(t *testing.T) {
			at := 40*second + n*100*milli
			s := irregularWindow(at)
			s.gateways[0].every = 0
			s.befall(0, sim.Outage, at+30100*milli, 30*second, 0)
			play(t, s, nil, func(r *run) {
				completeAlerts(1)(r)
			})
		})
	}
}

func wobblingWindow() *script {
	s := irregularWindow(40 * second)
	s.gateways[0].wobbles = true
	return s
}

func TestJitterOfThirtyPercentIsNoLoss(t *testing.T) {
	play(t, wobblingWindow(), nil, completeAlerts(1))
}

// Such jitter makes bunches too, which must not pass for samples that were held up.
func TestOneSensorsLossAmidJitterIsListed(t *testing.T) {
	s := wobblingWindow()
	lengths := []sample.Time{100 * milli, 200 * milli, 500 * milli, 1500 * milli}
	for n := range 12 {
		at := sample.Time(14+4*n)*second - milli
		s.events = append(s.events, sim.Event{Type: sim.Gap, Farm: 1, Turbine: 1, Kind: "gearbox bearing temp", Sensor: 1 + n%6, At: at, For: lengths[n%len(lengths)]})
	}
	play(t, s, nil, func(r *run) {
		if missing := r.picture(r.alerts[0]).Missing; len(missing) != 12 {
			r.Errorf("it lists %d of 12 losses: %+v", len(missing), missing)
		}
	})
}
