package field_test

import (
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/sample"
)

func TestAHomeThatWasAwayAcknowledgesNothing(t *testing.T) {
	withSite(t, func(s *site) {
		s.steady(2 * time.Second)
		next := s.sealed() + 100*ms
		s.Away.Store(true)
		if _, err := s.try(s.Context(), at(oil, next, 60), at(pressure, next, 3)); err == nil {
			s.Error("it took the holders' word")
		}
		if s.sealed() < next {
			s.Error("it kept the samples from the rules")
		}
		s.Away.Store(false)
		s.keep(at(oil, next, 60), at(pressure, next, 3))
		s.expect(oil, 21, 0)
	})
}

// The gateway sends each sensor in a message of its own, and waits for the answer.
func TestASensorThatTheFarmHoldsUpIsNotLate(t *testing.T) {
	for name, stall := range map[string]func(*site, bool){
		"no second copy":   func(s *site, on bool) { s.HoldAcks(on) },
		"the home is away": func(s *site, on bool) { s.Away.Store(on) },
	} {
		t.Run(name, func(t *testing.T) {
			withSite(t, func(s *site) {
				s.steady(2 * time.Second)
				next := s.sealed() + 100*ms
				stall(s, true)
				if _, err := s.try(s.Context(), at(oil, next, 60)); err == nil {
					s.Fatal("it was acknowledged")
				}
				stall(s, false)
				s.keep(at(oil, next, 60))
				s.keep(at(pressure, next, 3))
				s.expect(pressure, 21, 0)
			})
		})
	}
}

func TestAHomeThatWasAwaySealsTheLastSamplesOnceItIsBack(t *testing.T) {
	withSite(t, func(s *site) {
		s.steady(2 * time.Second)
		last := sample.Now() + 100*ms
		s.keep(at(oil, last, 60))
		s.Away.Store(true)
		if time.Sleep(10 * time.Second); s.sealed() >= last {
			s.Error("it sealed over a sensor whose sample may be with another home")
		}
		s.Away.Store(false)
		s.expect(oil, 21, 0)
	})
}

// The gateway sends each sensor in a message of its own, and one of them first goes to a dead edge.
func TestASensorThatWaitsOnADeadEdgeIsNotLate(t *testing.T) {
	const third = inlet + 1 // It reports at 10 Hz too.
	for _, timeout := range []time.Duration{2 * time.Second, 10 * time.Second} {
		withSite(t, func(s *site) {
			all := func(now sample.Time, _ int) { s.keep(at(oil, now, 60), at(pressure, now, 3), at(third, now, 1)) }
			every(2*time.Second, all)
			next := s.sealed() + 100*ms
			s.keep(at(oil, next, 60))
			s.EdgeDown.Store(true)
			time.Sleep(timeout)
			s.keep(at(pressure, next, 3))
			time.Sleep(time.Second)
			s.keep(at(third, next, 1))
			s.expect(pressure, 21, 0)
			s.expect(third, 21, 0)
		})
	}
}

func TestWithAnEdgeDownTheWaitForASensorStillEnds(t *testing.T) {
	withSite(t, func(s *site) {
		s.EdgeDown.Store(true)
		s.steady(2 * time.Second)
		every(3*time.Second, func(now sample.Time, n int) {
			if s.keep(at(oil, now, 60)); now-s.sealed() > 1100*ms {
				s.Fatalf("%d ms behind after %d ticks", (now-s.sealed())/ms, n)
			}
		})
		s.steady(2 * time.Second)
		last := s.sealed() + 100*ms
		every(17*time.Second, func(sample.Time, int) { s.keep(at(oil, last, 60)) })
		if s.sealed() < last {
			s.Error("a gateway that only resends keeps its last sample from the rules")
		}
		s.steady(2 * time.Second)
		last = s.sealed() + 100*ms
		s.keep(at(oil, last, 60))
		if time.Sleep(16 * time.Second); s.sealed() < last {
			s.Error("a gateway that has stopped keeps its last sample from the rules")
		}
	})
}
