package field_test

import (
	"slices"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/sample"
)

// A fast clock's offset takes in its gateway's delay. When it is put right, its runs overlap by that much.
func TestOnlyAnOverlapThatNoDelayExplainsIsASecondRun(t *testing.T) {
	for delay, want := range map[sample.Time]bool{200 * ms: false, 870 * ms: false, 6 * second: true} {
		withSite(t, func(s *site) {
			s.steady(20*time.Second, sample.Hour-delay)
			s.steady(20*time.Second, -delay)
			points := s.samples(oil)
			got := slices.ContainsFunc(points, func(p sample.Point) bool { return p.Incarnation == sample.Stepped })
			if got != want || len(points) != 400 {
				s.Errorf("with a delay of %v s there are %d samples, and a second run: %v", delay.Seconds(), len(points), got)
			}
		})
	}
}
