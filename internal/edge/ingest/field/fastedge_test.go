package field_test

import (
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/sample"
)

func TestAnEdgeWhoseClockIsAheadLogsArrivalsByItsFarms(t *testing.T) {
	withClocks(t, func(s *site) {
		s.farm.Slow = -sample.Minute
		s.steady(5*time.Second, -sample.Minute)
		entries := s.farm.Entries(1)
		if clocks := s.farm.Clocks(1); len(entries) == 0 || len(clocks) > 0 {
			s.Errorf("it has %d entries, and the clocks %+v", len(entries), clocks)
		}
		for _, e := range entries {
			if e.Arrived-e.Span.To > second {
				s.Fatalf("what was on time came %v s late", (e.Arrived - e.Span.To).Seconds())
			}
		}
	})
}
