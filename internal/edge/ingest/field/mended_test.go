package field_test

import (
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/sample"
)

func TestALateChangeAfterItsGatewaysClockWasPutRightLosesTheOffset(t *testing.T) {
	withClocks(t, func(s *site) {
		const ahead = 30 * second
		s.steady(5*time.Second, ahead)
		s.keep(at(stop, sample.Now()+ahead, 0))
		s.steady(10*time.Second, ahead)
		s.steady(45*time.Second, 0)
		s.redate()
		changed := sample.Now()
		s.steady(10*time.Second, 0)
		s.keep(at(stop, changed, 1), at(stop, changed+4*second, 0))
		if got := s.samples(stop); len(got) != 3 || got[1].Time != changed || got[2].Time != changed+4*second {
			s.Errorf("the change at %v is kept as %+v", changed, got)
		}
	})
}

// For 40 s the delay is within 2 s of the clock's error.
func TestABacklogThatDrainsSlowlyIsNoClockPutRight(t *testing.T) {
	withClocks(t, func(s *site) {
		const ahead = 5 * second
		s.steady(10*time.Second, ahead)
		taken, count := sample.Now(), 100
		time.Sleep(8 * time.Second)
		for taken < sample.Now() {
			var flush []reading
			for ; len(flush) < 11 && taken < sample.Now(); count++ {
				taken += 100 * ms
				flush = append(flush, at(oil, taken+ahead, (taken-s.start).Seconds()))
			}
			s.keep(flush...)
			if taken < sample.Now() {
				time.Sleep(time.Second)
			}
		}
		s.expectTrueTimes(oil, count)
	})
}
