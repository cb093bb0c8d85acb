package field_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/sample"
)

func TestAChangeAfterAStepBackThatPeriodicSamplesShowHolds(t *testing.T) {
	for _, back := range []sample.Time{5 * second, 5*second + 30*ms, 40 * second} {
		withClocks(t, func(s *site) {
			s.steady(time.Minute, 0)
			s.keep(at(inlet, sample.Now(), 1))
			for _, value := range []float64{0, 2} {
				s.steady(time.Second, -back)
				change := at(inlet, sample.Now()-back, value)
				s.keep(change)
				s.keep(change)
			}
			s.steady(time.Minute, -back)
			s.redate()
			s.expectTrueTimes(oil, 1220)
			s.expectHeld(inlet, "[1 0 2]", 60, 61, 70)
			if n := len(s.samples(inlet)); n != 3 {
				s.Errorf("it has %d changes", n)
			}
		})
	}
}

func TestAChangeThatWasOnlyHeldUpKeepsItsTime(t *testing.T) {
	for _, how := range []string{"late", "resent", "rounded"} {
		t.Run(how, func(t *testing.T) {
			withClocks(t, func(s *site) {
				var samples []reading
				s.every(10*time.Second, func(now sample.Time, value float64) {
					if how == "rounded" {
						now -= now % second
					}
					samples = append(samples, at(oil, now, value))
					if how != "late" {
						s.keep(samples[len(samples)-1])
					}
				})
				s.keep(at(inlet, s.start+9*second, 1))
				if how != "rounded" {
					s.keep(samples[:80]...)
				}
				s.keep(at(inlet, s.start+8*second+500*ms, 0))
				points := s.samples(inlet)
				if got := fmt.Sprint(points[0].Value, points[0].Offset.Seconds(), points[1].Value); got != "0 0 1" {
					s.Errorf("got %+v", points)
				}
			})
		})
	}
}

// All the edges have started an hour behind, ten minutes after they stopped.
func TestEdgesThatAreBehindTheirLedgerProveNoSourceFast(t *testing.T) {
	withClocks(t, func(s *site) {
		s.farm.LedgerAt.Store(int64(sample.Now() + 50*sample.Minute))
		s.steady(5*time.Second, sample.Hour)
		entries := s.farm.Entries(1)
		if clocks := s.farm.Clocks(1); len(entries) == 0 || len(clocks) > 0 {
			s.Errorf("it has %d entries, and the clocks %+v", len(entries), clocks)
		}
		for _, e := range entries {
			if e.Span.To > e.Arrived {
				s.Fatalf("a sample came %v s before its time", (e.Span.To - e.Arrived).Seconds())
			}
		}
		s.steady(time.Second, 365*24*sample.Hour)
		if clocks := s.farm.Clocks(1); len(clocks) != 1 {
			s.Errorf("once the source is a year fast, it has %+v", clocks)
		}
	})
}

func TestEdgesThatAreBehindHeadquartersProveNoSourceFastThatAgreesWithIt(t *testing.T) {
	withClocks(t, func(s *site) {
		s.farm.HQAhead = 12 * second
		s.steady(5*time.Second, 12*second)
		if clocks := s.farm.Clocks(1); len(s.farm.Entries(1)) == 0 || len(clocks) > 0 {
			s.Errorf("it has the clocks %+v", clocks)
		}
		s.steady(time.Second, 60*second)
		if clocks := s.farm.Clocks(1); len(clocks) != 1 {
			s.Errorf("once the source is a minute fast, it has %+v", clocks)
		}
	})
}

func TestAnEdgesOwnSlowClockGivesNoSourceAnOffset(t *testing.T) {
	withClocks(t, func(s *site) {
		s.farm.Slow = 4 * second
		s.steady(5*time.Second, 4*second)
		if clocks := s.farm.Clocks(1); len(clocks) > 0 {
			s.Errorf("it has %+v", clocks)
		}
		s.steady(5*time.Second, 14*second)
		if clocks := s.farm.Clocks(1); len(clocks) != 1 || clocks[0].Offset != -10*second {
			s.Errorf("once the source is 10 s fast, it has %+v", clocks)
		}
	})
}

func TestSamplesThatFillAShortGapLateAreNoStepBack(t *testing.T) {
	withClocks(t, func(s *site) {
		var late []reading
		for n := range sample.Time(500) { // Ten times as many as are declared.
			time.Sleep(10 * time.Millisecond)
			if r := at(oil, sample.Now(), float64(n)); n/10 == 20 {
				late = append(late, r)
			} else {
				s.keep(r)
			}
		}
		s.keep(at(inlet, sample.Now(), 1))
		s.keep(late...)
		s.keep(at(inlet, late[0].Time, 0))
		if points := s.samples(inlet); points[1].Value != 1 {
			s.Errorf("got %+v", points)
		}
	})
}
