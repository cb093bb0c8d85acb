package field_test

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

func TestAClockThatIsAheadGetsAnOffsetAndLosesIt(t *testing.T) {
	for _, ahead := range []sample.Time{2500 * ms, 8 * second, sample.Hour} {
		for _, quorum := range []bool{true, false} {
			t.Run(fmt.Sprint(time.Duration(ahead), quorum), func(t *testing.T) {
				withClocks(t, func(s *site) {
					s.farm.NoQuorum.Store(!quorum)
					for _, wrongBy := range []sample.Time{0, ahead, 0, ahead, 0} {
						s.every(12*time.Second, func(now sample.Time, value float64) {
							s.keep(at(oil, now+wrongBy, value), at(pressure, now, value))
						})
						if quorum {
							s.redate()
						}
					}
					for _, p := range s.samples(oil) {
						if math.Abs((p.Time-s.start).Seconds()-p.Value) > 0.001 && (quorum || s.timingOf(oil, p) == records.AsSent) {
							s.Fatalf("the sample of %v s has the offset %v", p.Value, p.Offset)
						}
					}
					s.farm.NoQuorum.Store(false)
					s.steady(100*time.Millisecond, 0)
					s.redate()
					s.steady(100*time.Millisecond, 0)
					s.expectTrueTimes(oil, 602)
					s.expectTrueTimes(pressure, 600)
					// With no quorum, the ledger misses the two changes in between.
					if clocks := s.farm.Clocks(1); len(clocks) != map[bool]int{true: 4, false: 2}[quorum] {
						s.Errorf("the ledger has %+v", clocks)
					}
				})
			})
		}
	}
}

func TestAResendToAnotherEdgeGetsTheSameTime(t *testing.T) {
	for _, delay := range []time.Duration{time.Second, 5 * time.Second, 8 * time.Second, time.Minute} {
		withClocks(t, func(s *site) {
			s.steady(time.Second, 8*second)
			resend := at(oil, sample.Now()+8*second, 1)
			var backlog []reading
			s.every(delay, func(now sample.Time, value float64) { backlog = append(backlog, at(oil, now+8*second, value)) })
			s.edge = 1
			s.keep(resend)
			for _, r := range backlog {
				s.keep(r)
			}
			s.steady(time.Second, 8*second)
			s.expectTrueTimes(oil, 20+len(backlog))
		})
	}
}

func TestAFlushFromAFastClockIsMovedWhole(t *testing.T) {
	withClocks(t, func(s *site) {
		for _, wrongBy := range []sample.Time{8 * second, 8 * second, 8 * second} {
			var flush []reading
			s.every(10*time.Second, func(now sample.Time, value float64) { flush = append(flush, at(oil, now+wrongBy, value)) })
			s.keep(flush...)
		}
		s.expectTrueTimes(oil, 300)
	})
}

func TestAnotherEdgeSeesThatAClockWasPutRight(t *testing.T) {
	withClocks(t, func(s *site) {
		s.steady(10*time.Second, 8*second)
		s.edge = 1
		s.steady(10*time.Second, 0)
		s.redate()
		points := s.samples(oil)
		if last := points[len(points)-1]; len(points) != 200 || last.Offset != 0 || last.Time != sample.Now() {
			s.Errorf("%d samples, and the last is %+v", len(points), last)
		}
	})
}

func TestAPLCHasItsOwnClock(t *testing.T) {
	withClocks(t, func(s *site) {
		for _, wrongBy := range []sample.Time{0, 8 * second, 8 * second, 0} {
			s.steady(20*time.Second, 0)
			s.keep(at(inlet, sample.Now()+wrongBy, (sample.Now() - s.start).Seconds()))
		}
		s.redate()
		s.expectNearTrueTimes(inlet, 4, 0.001)
		s.expectTrueTimes(oil, 800)
	})
}

func TestASteadyDelayIsNoSlowClock(t *testing.T) {
	withClocks(t, func(s *site) {
		s.every(time.Minute, func(now sample.Time, value float64) {
			s.keep(at(oil, now-20*second, (now - 20*second - s.start).Seconds()))
		})
		s.expectTrueTimes(oil, 600)
	})
}

func TestAnAdminCorrectsASlowClock(t *testing.T) {
	withClocks(t, func(s *site) {
		set := func(offset sample.Time) {
			if err := s.farm.SetClock(s.Context(), records.AdminClock(s.farm.Clocks(1), 1, offset, "admin", sample.Now())); err != nil {
				s.Fatal(err)
			}
		}
		set(sample.Hour)
		s.steady(10*time.Second, -sample.Hour)
		s.steady(10*time.Second, 0) // It has been put right, and nobody has said so.
		s.expectTrueTimes(oil, 200)

		set(sample.Hour)
		set(0)
		s.steady(100*time.Millisecond, -sample.Hour)
		if first := s.samples(oil)[0]; first.Time != sample.Now()-sample.Hour || first.Offset != 0 {
			s.Errorf("after the offset was taken away, got %+v", first)
		}
	})
}

func TestWildTimesDoNotFillTheLedger(t *testing.T) {
	withClocks(t, func(s *site) {
		var wild sample.Time
		s.every(20*time.Second, func(now sample.Time, value float64) {
			wild += sample.Minute
			s.keep(at(oil, now+wild, value))
		})
		s.expectTrueTimes(oil, 200)
		if n := len(s.farm.Clocks(1)); n != records.MaxClocks {
			s.Errorf("%d clocks", n)
		}
	})
}
