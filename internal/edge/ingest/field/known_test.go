//go:build known

package field_test

import (
	"slices"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/sample"
)

// These are expected to fail: see known/README.md. Each plays one of two histories that give a farm the same input.

func TestKnownEqualSamplesAfterAStepBackAreKept(t *testing.T) {
	withSite(t, func(s *site) {
		for _, ahead := range []sample.Time{0, -3 * second} {
			s.every(10*time.Second, func(now sample.Time, _ float64) { s.keep(at(oil, now+ahead, 61)) })
		}
		if n := len(s.samples(oil)); n != 200 {
			s.Errorf("%d of 200 acknowledged samples are kept", n)
		}
	})
}

func TestKnownAChangeAfterAStepBackHolds(t *testing.T) {
	withSite(t, func(s *site) {
		s.keep(at(inlet, sample.Now(), 1))
		time.Sleep(time.Second)
		s.keep(at(inlet, sample.Now()-5*second, 0))
		s.expectHeld(inlet, "[0]", 30)
	})
}

func TestKnownADroppedChangeIsNoticed(t *testing.T) {
	withSite(t, func(s *site) {
		s.keep(at(inlet, sample.Now(), 1))
		s.steady(10*time.Second, 0)
		time.Sleep(10 * time.Second) // It drops all that it reads, a change too.
		s.steady(20*time.Second, 0)
		s.expectHeld(inlet, "[?]", 30)
	})
}

func TestKnownAFastClockBehindADelayIsDatedRightly(t *testing.T) {
	withSite(t, func(s *site) {
		const fast, delay = 10 * second, 3 * second
		s.every(20*time.Second, func(now sample.Time, value float64) { s.keep(at(oil, now-delay+fast, value-delay.Seconds())) })
		s.redate()
		s.expectTrueTimes(oil, 200)
	})
}

// Here the input may tell, if the messages' times show which follows which.
func TestKnownAStepBackInABacklogThatComesNewestFirstMovesItsOverlap(t *testing.T) {
	withSite(t, func(s *site) {
		s.steady(time.Minute, 8*second)
		backlog := slices.Concat(s.buffer(10*time.Second, 8*second), s.buffer(40*time.Second, 0))
		slices.Reverse(backlog)
		s.drain(backlog)
		s.steady(10*time.Second, 0)
		s.redate()
		s.expectTrueTimes(oil, 1200)
	})
}

// Here the input does tell: the periodic samples beside the change move.
func TestKnownALateChangeFollowsItsGatewaysStep(t *testing.T) {
	withSite(t, func(s *site) {
		const ahead = 10 * second
		s.steady(20*time.Second, 0)
		backlog := s.buffer(30*time.Second, ahead)
		backlog[10] = append(backlog[10], at(inlet, s.start+31*second+ahead, 31))
		s.drain(backlog)
		s.steady(2*time.Second, ahead)
		s.redate()
		s.expectNearTrueTimes(oil, 520, 2)
		if late := (s.samples(inlet)[0].Time - s.start).Seconds() - 31; late > 2 {
			s.Errorf("the change is dated %v s late", late)
		}
	})
}
