package field_test

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/sample"
)

// The gateway gets no answers, and sends all that it has in flight again every 2 s. In each
// round, the last message that gets through has the age of the last in the round before.
func TestRoundsOfResendsAreNotAWrongClock(t *testing.T) {
	for name, home := range map[string]string{"to the same home": "edge-1", "to the next": "edge-2"} {
		t.Run(name, func(t *testing.T) {
			withSite(t, func(s *site) {
				s.steady(2 * time.Second)
				first := s.sealed() + 100*ms
				s.steady(8 * time.Second)
				s.SetHome(home)
				time.Sleep(time.Second)
				for round := range sample.Time(4) {
					for next := first; next <= first+round*2*second; next += 500 * ms {
						s.keep(at(oil, next, 60), at(pressure, next, 3))
					}
					time.Sleep(time.Duration(first + (11+2*round)*second - sample.Now()))
				}
				s.steady(time.Second)
				time.Sleep(4 * time.Second)
				if points := s.Points(1, oil, 0); len(points) != 110 || slices.ContainsFunc(points, func(p sample.Point) bool { return p.Offset != 0 }) {
					s.Errorf("%d samples, and the last is %+v", len(points), points[len(points)-1])
				}
			})
		})
	}
}

// A gateway's backlog keeps its age while the farm lets it get no further ahead.
func TestABacklogThatTheFarmHoldsUpIsNotAWrongClock(t *testing.T) {
	withSite(t, func(s *site) {
		s.steady(2 * time.Second)
		time.Sleep(12 * time.Second)
		s.HoldAcks(true)
		var inFlight sync.WaitGroup
		every(5*time.Second, func(now sample.Time, _ int) {
			inFlight.Go(func() { _, _ = s.try(s.Context(), at(oil, now-12*second, 60), at(pressure, now-12*second, 3)) })
		})
		s.HoldAcks(false)
		inFlight.Wait()
		if points := s.expect(oil, 70, 0); slices.ContainsFunc(points, func(p sample.Point) bool { return p.Offset != 0 }) {
			s.Error("it has an offset")
		}
	})
}
