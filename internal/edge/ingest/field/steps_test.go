package field_test

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// change is one of the inlet, taken now, whose value is its true time.
func (s *site) change(ahead sample.Time) reading {
	return at(inlet, sample.Now()+ahead, (sample.Now() - s.start).Seconds())
}

// timingOf returns the word that a record gives a sample's time.
func (s *site) timingOf(kind sample.KindID, p sample.Point) records.Timing {
	for _, c := range s.farm.Read(1, kind, sample.Span{From: p.Time - 1, To: p.Time}).Caveats {
		if c.Timing != records.AsSent && c.Timing != "" {
			return c.Timing
		}
	}
	return records.AsSent
}

func TestAStepBackIsLaidAfterWhatCameBefore(t *testing.T) {
	for _, back := range []sample.Time{3 * second, sample.Minute, sample.Hour} {
		withSite(t, func(s *site) {
			for _, ahead := range []sample.Time{0, 0, 0, -back, -back, 0} {
				s.steady(5*time.Second, ahead)
				s.keep(s.change(ahead))
				s.redate()
				s.steady(25*time.Second, ahead)
			}
			s.redate()
			s.expectTrueTimes(oil, 1800)
			s.expectTrueTimes(inlet, 6)
		})
	}
}

func TestAClockThatIsFarBehindIsPlacedByArrival(t *testing.T) {
	withClocks(t, func(s *site) {
		s.keep(s.change(-sample.Hour))
		s.steady(12*time.Second, -sample.Hour)
		s.redate()
		s.steady(10*time.Second, -sample.Hour)
		s.keep(s.change(-sample.Hour))
		s.expectTrueTimes(oil, 220)
		s.expectTrueTimes(inlet, 2)
	})
}

func TestAnAdminsZeroEndsTheOffsetThatAHistorianWasGiven(t *testing.T) {
	withClocks(t, func(s *site) {
		s.steady(12*time.Second, -sample.Hour)
		s.redate()
		if err := s.farm.SetClock(s.Context(), records.AdminClock(s.farm.Clocks(1), 1, 0, "admin", sample.Now())); err != nil {
			s.Fatal(err)
		}
		s.expectOffset(-sample.Hour, 0)
		s.steady(time.Minute, -sample.Hour)
	})
}

func TestAStepBackInABacklogThatComesNewestFirstMovesItsOverlap(t *testing.T) {
	for _, after := range []sample.Time{0, 3 * second} {
		withSite(t, func(s *site) {
			s.steady(time.Minute, 8*second)
			for _, message := range slices.Backward(slices.Concat(s.buffer(10*time.Second, 8*second), s.buffer(40*time.Second, after))) {
				s.edge = (s.edge + 1) % 3
				s.keep(message...)
			}
			s.steady(12*time.Second, after)
			s.redate()
			s.expectTrueTimes(oil, 1220)
		})
	}
}

func TestALateChangeFollowsItsGatewaysStep(t *testing.T) {
	for _, earlier := range []int{0, 1} {
		withSite(t, func(s *site) {
			const ahead = 10 * second
			for range earlier {
				s.keep(s.change(0))
			}
			s.steady(20*time.Second, 0)
			backlog := s.buffer(30*time.Second, ahead)
			backlog[10] = append(backlog[10], at(inlet, s.start+31*second+ahead, 31))
			s.drain(backlog)
			s.steady(2*time.Second, ahead)
			s.redate()
			s.expectNearTrueTimes(oil, 520, 2)
			s.expectNearTrueTimes(inlet, 1+earlier, 2)
		})
	}
}

func TestAChangeInAFlushFollowsAClockThatWasPutRight(t *testing.T) {
	withSite(t, func(s *site) {
		s.keep(s.change(20 * second))
		for n := range 14 {
			ahead := 20 * second * sample.Time(1-min(1, n/6))
			first := s.buffer(2*time.Second, ahead)
			s.flush(first, [][]reading{{s.change(ahead)}}, s.buffer(3*time.Second, ahead))
		}
		s.expectNearTrueTimes(oil, 700, 0.01)
		s.expectNearTrueTimes(inlet, 15, 0.01)
	})
}

// The two runs have stamps in common, and come in one message or in several.
func TestChangesOnEachSideOfAStepBackInABacklogGoByTheirOwn(t *testing.T) {
	for _, size := range []int{10, 1000} {
		withSite(t, func(s *site) {
			const ahead = 20 * second
			s.keep(s.change(ahead))
			s.steady(30*time.Second, ahead)
			var backlog []reading
			for _, wrongBy := range []sample.Time{ahead, ahead, 0, 0, 0, 0} {
				backlog = append(backlog, s.relay(3*time.Second, wrongBy)...)
				backlog = append(backlog, s.change(wrongBy))
				backlog = append(backlog, s.relay(4*time.Second, wrongBy)...)
			}
			s.flush(slices.Collect(slices.Chunk(backlog, size)))
			s.steady(12*time.Second, 0)
			s.redate()
			s.expectNearTrueTimes(oil, 840, 0.01)
			s.expectNearTrueTimes(inlet, 7, 0.01)
		})
	}
}

// One gateway relays both devices. The fast one's backlog passes through the present as it drains.
func TestASwitchWithARightClockTakesNoOtherDevicesOffset(t *testing.T) {
	for _, before := range []sample.Time{10 * second, 0} {
		withSite(t, func(s *site) {
			s.steady(20*time.Second, before)
			s.keep(s.change(0))
			s.steady(20*time.Second, before)
			backlog := s.buffer(30*time.Second, 10*second)
			for _, message := range backlog {
				time.Sleep(10 * time.Millisecond)
				s.keep(s.change(0))
				time.Sleep(10 * time.Millisecond)
				s.keep(message...)
			}
			s.steady(12*time.Second, 10*second)
			s.redate()
			s.expectNearTrueTimes(oil, 820, 2)
			s.expectNearTrueTimes(inlet, 31, 0.001)
		})
	}
}

func TestASteadyValueFollowsAStepBackThatTheRestOfItsInputShows(t *testing.T) {
	for name, others := range map[string]func(stamp sample.Time, value float64) []reading{
		"another sensor": func(stamp sample.Time, value float64) []reading {
			return []reading{at(oil, stamp, 61), at(pressure, stamp, value)}
		},
		"its own overheat": func(stamp sample.Time, value float64) []reading {
			if value > 80 && value <= 100 {
				return []reading{at(oil, stamp, 99)}
			}
			return []reading{at(oil, stamp, 61)}
		},
	} {
		t.Run(name, func(t *testing.T) {
			withSite(t, func(s *site) {
				for _, ahead := range []sample.Time{0, -sample.Minute} {
					s.every(70*time.Second, func(now sample.Time, value float64) { s.keep(others(now+ahead, value)...) })
				}
				s.redate()
				points := s.samples(oil)
				for i, p := range points {
					if len(points) != 1400 || p.Time != s.start+sample.Time(i+1)*100*ms {
						s.Fatalf("sample %d of %d is %+v", i, len(points), p)
					}
				}
			})
		})
	}
}

func TestAResendAmongASecondRunsSamplesCountsOnce(t *testing.T) {
	withSite(t, func(s *site) {
		s.steady(30*time.Second, 0)
		unanswered := s.relay(2*time.Second, 0)
		s.keep(unanswered...)
		s.keep(append(unanswered, s.relay(20*time.Second, -12*second)...)...)
		s.steady(12*time.Second, -12*second)
		s.redate()
		s.expectTrueTimes(oil, 640)
	})
}

func TestChangesThatComeTogetherShareTheErrorThatTheLastProves(t *testing.T) {
	withClocks(t, func(s *site) {
		first := s.change(sample.Hour)
		time.Sleep(40 * time.Second)
		s.keep(first, s.change(sample.Hour))
		s.expectTrueTimes(inlet, 2)
	})
}

// Each case is one input, and the true times that its last sample has in two worlds. The record must be true of both.
func TestATimeThatTheInputCannotSettleIsMarked(t *testing.T) {
	for name, c := range map[string]struct {
		kind   sample.KindID
		send   func(*site)
		worlds [2]float64
		want   records.Timing
	}{
		"7 s fast, or 10 s fast and 3 s late": {oil, func(s *site) { s.steady(20*time.Second, 7*second) }, [2]float64{20, 17}, records.Estimated},
		"40 s slow, or as late":               {oil, func(s *site) { s.steady(time.Minute, -40*second) }, [2]float64{60, 20}, records.Unverified},
		"an hour slow, or as late":            {oil, func(s *site) { s.steady(time.Minute, -sample.Hour) }, [2]float64{60, -3540}, records.Estimated},
		"a step back with equal values, or resends": {oil, func(s *site) {
			for _, ahead := range []sample.Time{0, -3 * second} {
				s.every(10*time.Second, func(now sample.Time, _ float64) { s.keep(at(oil, now+ahead, 61)) })
			}
		}, [2]float64{20, 17}, records.Unverified},
		"put right in a pause as long, or delayed by its error": {oil, func(s *site) {
			s.steady(20*time.Second, 8*second)
			time.Sleep(8 * time.Second)
			s.steady(40*time.Second, 0)
		}, [2]float64{68, 60}, records.Estimated},
		"a lone change that is put right, or delayed by its error": {inlet, func(s *site) {
			s.keep(s.change(5 * second))
			time.Sleep(time.Minute)
			s.keep(s.change(0))
		}, [2]float64{60, 55}, records.Estimated},
		"a late change after a stray time, or of a clock that is as fast": {inlet, func(s *site) {
			s.keep(s.change(20 * second))
			time.Sleep(time.Minute)
			s.keep(s.change(-3 * second))
		}, [2]float64{57, 37}, records.Unverified},
		"a late change of the clock that stepped, or of another device": {inlet, func(s *site) {
			s.keep(s.change(0))
			s.steady(20*time.Second, 0)
			backlog := s.buffer(40*time.Second, 10*second)
			backlog[10] = append(backlog[10], at(inlet, s.start+41*second, 1))
			s.drain(backlog)
			s.steady(12*time.Second, 10*second)
		}, [2]float64{31, 41}, records.Unverified},
	} {
		t.Run(name, func(t *testing.T) {
			withSite(t, func(s *site) {
				c.send(s)
				s.redate()
				points := s.samples(c.kind)
				last := points[len(points)-1]
				got, timing := (last.Time - s.start).Seconds(), s.timingOf(c.kind, last)
				if min(math.Abs(got-c.worlds[0]), math.Abs(got-c.worlds[1])) > 2 || timing != c.want {
					s.Errorf("it is at %v s, and %v", got, timing)
				}
			})
		})
	}
}
