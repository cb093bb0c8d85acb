package field_test

import (
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/sample"
)

// The stop command has a lane of its own. Its value was reported to another edge, and the gateway moves again in its pause.
func TestASwitchInAnotherLaneSeesAPauseAsLongAsItIs(t *testing.T) {
	for pause, want := range map[time.Duration]string{2600 * time.Millisecond: "1", 3200 * time.Millisecond: "?"} {
		withSite(t, func(s *site) {
			s.keep(at(inlet, s.start, 1), at(stop, s.start, 1))
			s.edge++
			s.steady(20900*time.Millisecond, 0)
			time.Sleep(pause)
			s.edge++
			s.steady(10*time.Second, 0)
			for _, kind := range []sample.KindID{inlet, stop} {
				holes := s.farm.Read(1, kind, sample.Span{From: s.start + second, To: s.start + 20900*ms}).Holes
				if got := s.farm.Value(kind, s.start+22*second); got != want || len(holes) > 0 {
					s.Errorf("in a pause of %v, kind %d is %q, and lacks %+v before it", pause, kind, got, holes)
				}
			}
		})
	}
}
