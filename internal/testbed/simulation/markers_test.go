package simulation

import (
	"slices"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

func TestSuppressedMarkerSpoilsOnlyItsDescendants(t *testing.T) {
	// Only its second step reads the gearbox.
	joined := rule{"joined", "read slip ring temp | rolling mean 1s | minus gearbox oil temp | alert if below -90", twoInputs.anomaly}
	s := small(rawLimit, joined)
	s.turbines = 2
	s.trip(rawLimit, 1, 1, 5*second)
	s.trip(joined, 1, 0, 5*second)
	s.add(fault{kind: suppressMarkers, at: second, length: 310 * second, farm: 1, turbine: 1, component: "gearbox"})
	play(t, s, func(r *run) {
		r.at(308*second, func() {
			for _, a := range r.list(r.groups[0]) {
				var want []int
				if a.Rule == 2 && a.Turbine == 1 {
					want = []int{2}
				}
				var steps []int
				for _, m := range r.picture(a).Missing {
					if steps = append(steps, m.Stream.Step); m.Reason != "marker_not_arrived" {
						r.Errorf("%v is missing for the reason %s", m.Stream, m.Reason)
					}
				}
				if !slices.Equal(steps, want) || a.Revision == 0 {
					r.Errorf("%s is %s and lacks steps %v, want %v", r.describe(a), a.State, steps, want)
				}
			}
		})
	}, allComplete)
}

func (r *run) fleet() api.Farm {
	fleet, err := r.groups[1].api.Fleet(r.ctx)
	r.check(err)
	return fleet.Farms[0]
}

func (r *run) holdBytes() (bytes int64) {
	for _, e := range r.fleet().Edges {
		bytes += e.HoldBytes
	}
	return bytes
}

func (r *run) wantProblem() {
	if !slices.ContainsFunc(r.fleet().Edges, func(e api.Machine) bool { return len(e.Problems) > 0 }) {
		r.Error("a budget has cost data, and no machine says so")
	}
}

func TestSlowMarker(t *testing.T) {
	for _, kind := range []faultKind{stallRule, stallChannels} {
		stalled := func() *script {
			s := small(rolling)
			s.trip(rolling, 1, 1, second)
			s.add(fault{kind: kind, at: 7 * second, length: 45 * second, farm: 1, component: "gearbox"})
			return s
		}
		t.Run(string(kind), func(t *testing.T) {
			play(t, stalled(), func(r *run) {
				r.at(51*second, func() {
					if r.holdBytes() == 0 || len(r.list(r.groups[1])) > 0 {
						r.Error("the stall has held nothing up")
					}
				})
			}, allComplete)
		})
		t.Run(string(kind)+" with no hold", func(t *testing.T) {
			s := stalled()
			s.holdMB = new(int64(0))
			play(t, s, func(r *run) { r.at(51*second, r.wantProblem) }, partialFor("hold_full"))
		})
	}
}

func TestNoOutbox(t *testing.T) {
	s := small(rawLimit)
	s.outboxMB = new(int64(0))
	s.trip(rawLimit, 1, 1, 5*second)
	s.add(fault{kind: linkDown, at: second, length: minute, farm: 1})
	play(t, s, func(r *run) { r.at(29*second, r.wantProblem) }, partialFor("outbox_full"))
}

func TestHoldStaysAllButEmpty(t *testing.T) {
	t.Run("healthy", func(t *testing.T) {
		play(t, everyRule(10*second), func(r *run) {
			for at := second; at < 80*second; at += 2 * second {
				r.at(at, func() {
					if bytes := r.holdBytes(); bytes > 0 {
						r.Errorf("the hold has %d bytes", bytes)
					}
				})
			}
		}, allComplete)
	})
	t.Run("a dead turbine", func(t *testing.T) {
		s := small(rawLimit, rolling, acrossTurbines, storm)
		s.events = []sim.Event{{Type: sim.Death, Farm: 1, Turbine: 1, At: second}}
		play(t, s, func(r *run) {
			// What is left is the dead turbine's own last minute, twice: 14 sensors at 10 Hz.
			const limit = 2 * 60 * 14 * 10 * 8
			for _, at := range []sample.Time{100 * second, 180 * second, 240 * second} {
				r.at(at, func() {
					bytes := r.holdBytes()
					if r.Logf("%d bytes after %v s", bytes, at.Seconds()); at > 170*second && bytes > limit {
						r.Fail()
					}
				})
			}
		}, nil)
	})
}
