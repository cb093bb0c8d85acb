//go:build known

package field_test

import (
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/edge/ingest/field"
	"github.com/windsnap/windsnap/internal/sample"
)

// These are expected to fail: see known/README.md.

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

func TestKnownAnUntimedResendCountsOnce(t *testing.T) {
	withSite(t, func(s *site) {
		for range 2 {
			s.keep(at(oil, field.NoTime, 61))
			time.Sleep(time.Second)
		}
		if n := len(s.samples(oil)); n != 1 {
			s.Errorf("the sample counts %d times", n)
		}
	})
}

// A sensor fails from 5 s to 15 s, while its gateway is cut off. That has no signs of life, and takes 3 s for each message of its backlog.
// A live failure from 21 s to 24 s is the same input.
func TestKnownAFailureInASlowBacklogLeavesTheValueUnsure(t *testing.T) {
	withSite(t, func(s *site) {
		s.keep(s.report(0))
		s.until(21)
		s.keep(s.report(sample.Bad))
		s.until(24)
		s.keep(s.report(0))
		s.until(30)
		s.expectQuality(map[sample.Time]string{10: "good order_unknown"})
	})
}

// "a slow resend" in TestHeartbeatsThatComeAgainAtAnotherEdgeAreNoStepBack is the other world.
func TestKnownAChangeFollowsAStepBackOfWholeBeatsAtAMove(t *testing.T) {
	withTakers(t, false, func(s *site) {
		const step = -4 * second
		s.beat(45, 0)
		s.edge = 1
		s.beat(8, step)
		s.keep(at(stop, sample.Now()+step, 1))
		s.redate()
		if points := s.samples(stop); len(points) != 1 || points[0].Offset != -step {
			s.Errorf("the change is dated early: %+v", points)
		}
	})
}
