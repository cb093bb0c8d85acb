package field_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/sample"
)

// setBacks are a clock's errors before and after a step.
var setBacks = [][2]sample.Time{
	{10 * second, 3 * second}, {30 * second, 4 * second}, {30 * second, 20 * second}, {sample.Hour, 30 * sample.Minute},
	{8 * second, 0}, {sample.Hour, 0},
}

func eachSetBack(t *testing.T, story func(s *site, before, after sample.Time)) {
	for _, errors := range setBacks {
		for edge := range 2 {
			t.Run(fmt.Sprint(time.Duration(errors[0]), " to ", time.Duration(errors[1]), " at edge ", edge), func(t *testing.T) {
				withClocks(t, func(s *site) {
					s.keep(at(inlet, sample.Now()+errors[0], 0))
					s.steady(time.Minute, errors[0])
					s.edge = edge
					story(s, errors[0], errors[1])
				})
			})
		}
	}
}

func TestEverySampleOfAClockThatIsSetBackEndsUpAtItsTrueTime(t *testing.T) {
	eachSetBack(t, func(s *site, _, after sample.Time) {
		for range 6 {
			s.steady(10*time.Second, after)
			s.redate()
		}
		s.expectTrueTimes(oil, 1200)
	})
}

func TestChangesFollowTheirGatewaysClockWhenItIsSetBack(t *testing.T) {
	eachSetBack(t, func(s *site, _, after sample.Time) {
		for _, wait := range []time.Duration{0, time.Second, 5 * time.Second, 20 * time.Second} {
			s.steady(wait, after)
			time.Sleep(10 * time.Millisecond)
			s.keep(at(inlet, sample.Now()+after, (sample.Now() - s.start).Seconds()))
		}
		s.redate()
		s.expectTrueTimes(inlet, 5)
	})
}

func TestABacklogMovesThoughItsClockIsPutRightAtOnce(t *testing.T) {
	for _, ahead := range []sample.Time{8 * second, sample.Hour} {
		withClocks(t, func(s *site) {
			s.steady(20*time.Second, 0)
			s.drain(s.buffer(time.Minute, ahead))
			time.Sleep(2 * time.Second) // It starts again.
			s.steady(5*time.Second, 0)
			s.redate()
			s.expectNearTrueTimes(oil, 850, 2)
		})
	}
}

func TestAResendFromBeforeAStepBackCountsOnce(t *testing.T) {
	eachSetBack(t, func(s *site, before, after sample.Time) {
		taken := sample.Now() + after - before - second
		s.steady(8*time.Second, after)
		if taken > s.start {
			s.keep(at(oil, taken+before, (taken - s.start).Seconds()))
		}
		s.steady(20*time.Second, after)
		s.redate()
		s.expectTrueTimes(oil, 880)
	})
}

func TestADelayThatGrowsIsNoStepBack(t *testing.T) {
	withClocks(t, func(s *site) {
		s.steady(20*time.Second, 30*second)
		time.Sleep(10 * time.Second)
		s.edge = 1
		s.every(20*time.Second, func(now sample.Time, _ float64) {
			s.keep(at(oil, now+20*second, (now - 10*second - s.start).Seconds()))
		})
		s.redate()
		s.expectTrueTimes(oil, 400)
	})
}

func TestAFlushThatComesNewestFirstAtTwoEdgesIsNoStepBack(t *testing.T) {
	withClocks(t, func(s *site) {
		s.steady(10*time.Second, 8*second)
		for range 8 {
			flush := s.buffer(5*time.Second, 8*second)
			s.edge = 0
			s.drain(flush[2:])
			s.edge = 1
			s.keep(slices.Concat(flush[:2]...)...)
		}
		s.expectTrueTimes(oil, 500)
	})
}

func TestABacklogMovesFromWhereItsClockWasPutRight(t *testing.T) {
	for _, ahead := range []sample.Time{8 * second, 30 * second, sample.Hour} {
		for _, size := range []int{5, 50, 1000} {
			t.Run(fmt.Sprint(time.Duration(ahead), ", ", size, " to a message"), func(t *testing.T) {
				withClocks(t, func(s *site) {
					s.steady(time.Minute, ahead)
					backlog := slices.Concat(slices.Concat(s.buffer(5*time.Second, ahead), s.buffer(40*time.Second, 0))...)
					for message := range slices.Chunk(backlog, size) {
						time.Sleep(time.Millisecond)
						s.keep(message...)
					}
					for range 2 {
						s.steady(10*time.Second, 0)
						s.redate()
					}
					s.expectTrueTimes(oil, 1250)
				})
			})
		}
	}
}

func TestNothingFromBeforeAStepBackMovesWithItsMessage(t *testing.T) {
	for _, size := range []int{7, 60, 100, 200} {
		withClocks(t, func(s *site) {
			s.steady(time.Minute, 8*second)
			for message := range slices.Chunk(slices.Concat(slices.Concat(s.buffer(5*time.Second, 8*second), s.buffer(40*time.Second, 0))...), size) {
				time.Sleep(time.Millisecond)
				s.keep(message...)
			}
			s.steady(10*time.Second, 0)
			s.redate()
			for _, p := range s.samples(oil) {
				inTheSteps := p.Value > 65 && p.Value <= 65+float64(size)/10
				if wrongBy := (p.Time - s.start).Seconds() - p.Value; !inTheSteps && max(wrongBy, -wrongBy) > 0.001 {
					s.Fatalf("with %d to a message, the sample of %v s is dated %v s late", size, p.Value, wrongBy)
				}
			}
		})
	}
}

func TestAMessageAcrossAStepBackMovesNothingThatWasHeardLive(t *testing.T) {
	withClocks(t, func(s *site) {
		s.steady(time.Minute, 20*second)
		s.keep(slices.Concat(slices.Concat(s.buffer(400*time.Millisecond, 20*second), s.buffer(600*time.Millisecond, 0))...)...)
		s.steady(10*time.Second, 0)
		s.redate()
		s.expectTrueTimes(oil, 710)
	})
}
