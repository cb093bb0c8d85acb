package field_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/sample"
)

// redate puts the turbine's times right, and checks that once is enough.
func (s *site) redate() {
	s.Helper()
	s.farm.Redate(1, 0)
	if n := s.farm.Redate(1, 0); n > 0 {
		s.Errorf("a second look logged %d entries", n)
	}
}

// withClocks is withSite, for a story whose times must be as true after the primary's look as they were at its end.
func withClocks(t *testing.T, story func(*site)) {
	withSite(t, func(s *site) {
		story(s)
		all := func() []sample.Point {
			return slices.Concat(s.samples(oil), s.samples(pressure), s.samples(inlet), s.samples(stop))
		}
		before := all()
		s.redate()
		// A field sample's number is only its place in the run that is read, and a look that marks it can change those runs.
		isSame := func(a, b sample.Point) bool {
			a.Seq = b.Seq
			return a == b
		}
		if !slices.EqualFunc(all(), before, isSame) {
			s.Error("a look has moved samples")
		}
	})
}

// expectNearTrueTimes wants so many samples, in the order in which they were taken, each within some seconds of that time.
func (s *site) expectNearTrueTimes(kind sample.KindID, count int, within float64) {
	s.Helper()
	points := s.samples(kind)
	if len(points) != count {
		s.Errorf("%d samples, want %d", len(points), count)
	}
	for i, p := range points {
		if got := (p.Time - s.start).Seconds(); math.Abs(got-p.Value) > within+0.001 || i > 0 && p.Value <= points[i-1].Value {
			s.Fatalf("the sample of %v s is at %v s, with an offset of %v s", p.Value, got, p.Offset.Seconds())
		}
	}
}

// buffer returns a message for each second of some time in which the gateway is cut off.
func (s *site) buffer(d time.Duration, ahead sample.Time) [][]reading {
	var backlog []reading
	s.every(d, func(now sample.Time, value float64) { backlog = append(backlog, at(oil, now+ahead, value)) })
	return slices.Collect(slices.Chunk(backlog, 10))
}

func (s *site) drain(backlog [][]reading) {
	for _, message := range backlog {
		s.keep(message...)
	}
}

func TestAFastClockThatIsFirstSeenInABacklog(t *testing.T) {
	orders := map[string]func([][]reading){
		"oldest first": func([][]reading) {},
		"on time, just after the newest": func(list [][]reading) {
			n := len(list)
			list[0], list[1], list[n-1], list[n-8] = list[n-1], list[n-8], list[0], list[1]
		},
		"newest first": slices.Reverse[[][]reading],
		"any order": func(list [][]reading) {
			rand.New(rand.NewPCG(1, 2)).Shuffle(len(list), func(i, j int) { list[i], list[j] = list[j], list[i] })
		},
	}
	for name, order := range orders {
		for _, ahead := range []sample.Time{8 * second, sample.Hour} {
			t.Run(fmt.Sprint(name, " ", time.Duration(ahead)), func(t *testing.T) {
				withSite(t, func(s *site) {
					s.steady(20*time.Second, 0)
					backlog := slices.Concat(s.buffer(20*time.Second, 0), s.buffer(30*time.Second, ahead))
					time.Sleep(3 * time.Second) // It reads nothing.
					backlog = append(backlog, s.buffer(200*time.Second, ahead)...)
					order(backlog)
					s.drain(backlog)
					s.steady(2*time.Second, ahead)
					s.redate()
					s.expectNearTrueTimes(oil, 2720, 2)
				})
			})
		}
	}
}

func TestOnlyWhatFollowsAPauseShowsAllOfABacklogsError(t *testing.T) {
	withSite(t, func(s *site) {
		backlog := s.buffer(30*time.Second, sample.Hour)
		time.Sleep(5 * time.Second)
		s.drain(backlog)
		s.redate()
		time.Sleep(10 * time.Second)
		s.steady(time.Second, sample.Hour)
		s.redate()
		s.expectTrueTimes(oil, 310)
	})
}

func TestABacklogThatStallsTwiceAtOneLagIsNotLive(t *testing.T) {
	withSite(t, func(s *site) {
		for range 3 {
			backlog := s.buffer(10*time.Second, 8*second)
			slices.Reverse(backlog)
			for _, message := range backlog {
				s.edge = (s.edge + 1) % 3
				s.keep(message...)
			}
		}
		s.steady(time.Second, 8*second)
		s.redate()
		s.expectTrueTimes(oil, 310)
	})
}

func TestAClockThatOnlySeemedRightKeepsItsOffset(t *testing.T) {
	withSite(t, func(s *site) {
		s.steady(20*time.Second, 8*second)
		backlog := s.buffer(10*time.Second, 8*second)
		time.Sleep(400 * time.Millisecond)
		for _, i := range []int{8, 1, 4, 7, 9, 0, 2, 3, 5, 6} {
			s.keep(backlog[i]...)
		}
		s.redate()
		s.expectTrueTimes(oil, 300)
	})
}

func TestChangesAndSignsOfLifeMoveWithTheirBacklog(t *testing.T) {
	withSite(t, func(s *site) {
		s.keep(at(oil, s.start, 0))
		backlog := s.buffer(time.Minute, sample.Hour)
		for _, n := range []int{10, 40} {
			backlog[n] = append(backlog[n], at(inlet, s.start+sample.Hour+sample.Time(n)*second, float64(n)))
		}
		s.drain(backlog)
		s.steady(2*time.Second, sample.Hour)
		s.redate()
		s.expectNearTrueTimes(inlet, 2, 2)
		s.expectHeld(inlet, "[10 10 40 40]", 15, 35, 45, 61)
	})
}

func TestAResendCountsOnceThoughTwoEdgesMeasuredItsClock(t *testing.T) {
	for _, ahead := range []sample.Time{8 * second, sample.Hour} {
		for _, away := range []time.Duration{300 * time.Millisecond, 1500 * time.Millisecond, 3 * time.Second, 20 * time.Second} {
			t.Run(fmt.Sprint(time.Duration(ahead), away), func(t *testing.T) {
				withSite(t, func(s *site) {
					s.farm.NoQuorum.Store(true)
					s.steady(20*time.Second, ahead)
					unanswered := []reading{at(oil, sample.Now()+ahead, 20)}
					backlog := s.buffer(away, ahead)
					s.edge = 1
					s.keep(unanswered...)
					s.drain(backlog)
					s.steady(20*time.Second, ahead)
					s.farm.NoQuorum.Store(false)
					s.steady(6*time.Second, ahead)
					s.redate()
					s.expectNearTrueTimes(oil, 460+int(away/(100*time.Millisecond)), 2)
				})
			})
		}
	}
}

func TestTwoEdgesThatEachKeptPaceEndUpWithOneOffset(t *testing.T) {
	withSite(t, func(s *site) {
		s.farm.NoQuorum.Store(true)
		s.every(20*time.Second, func(now sample.Time, value float64) { s.keep(at(oil, now+6500*ms, value-1.5)) }) // They are held up.
		s.edge = 1
		s.keep(at(oil, sample.Now()+8*second, 20))
		s.steady(20*time.Second, 8*second)
		s.farm.NoQuorum.Store(false)
		s.steady(6*time.Second, 8*second)
		s.redate()
		s.expectNearTrueTimes(oil, 461, 0)
	})
}

func TestWhatWasHeardLiveIsNotMoved(t *testing.T) {
	for name, errors := range map[string][]sample.Time{
		"steps":     {0, 8 * second, sample.Hour},
		"put right": {8 * second, 0, 8 * second},
	} {
		t.Run(name, func(t *testing.T) {
			withSite(t, func(s *site) {
				for _, ahead := range errors {
					s.steady(20*time.Second, ahead)
				}
				s.redate()
				s.expectTrueTimes(oil, 600)
			})
		})
	}
	t.Run("a drift", func(t *testing.T) {
		withSite(t, func(s *site) {
			s.steady(20*time.Second, 1900*ms)
			s.steady(20*time.Second, 2100*ms)
			if n := s.farm.Redate(1, 0); n > 0 {
				s.Errorf("it logged %d entries", n)
			}
		})
	})
}
