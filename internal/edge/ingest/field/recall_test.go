package field_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/edge/ingest/field"
	"github.com/windsnap/windsnap/internal/sample"
)

// withTakers gives a site whose edges name themselves in the log, as real ones do.
func withTakers(t *testing.T, isTwin bool, story func(*site)) {
	withSite(t, func(s *site) {
		for i := range s.edges {
			s.edges[i] = s.farm.OwnField()
		}
		s.farm.Record.Store(&field.Gateway{IsTwin: isTwin})
		story(s)
	})
}

func TestAChangeFollowsASmallStepBackThatAnotherEdgeHears(t *testing.T) {
	for _, c := range []struct {
		ms     sample.Time
		before int // So many of the heartbeats after the step go to the first edge.
	}{{4000, 0}, {3000, 0}, {4000, 1}, {4000, 2}, {2500, 0}, {2500, 1}, {2500, 2}, {3300, 0}, {4700, 0}, {10_000, 0}, {3_600_000, 1}, {400 * 86_400_000, 1}} {
		for _, isTwin := range []bool{false, true} {
			t.Run(fmt.Sprint(c, isTwin), func(t *testing.T) {
				withTakers(t, isTwin, func(s *site) {
					step := -c.ms * sample.Millisecond
					s.beat(45, 0)
					s.keep(at(stop, sample.Now(), 0))
					s.beat(c.before, step)
					time.Sleep(100 * time.Millisecond)
					s.keep(at(stop, sample.Now()+step, 1))
					s.edge = 1
					s.beat(60, step)
					s.redate()
					s.expectStop(60, "1")
				})
			})
		}
	}
}

func TestHeartbeatsThatComeAgainAtAnotherEdgeAreNoStepBack(t *testing.T) {
	bothLegs := func(other string) func(*site) {
		return func(s *site) { // The second stalls, and goes on from there as the first dies.
			for i := range 45 {
				s.edge, s.leg = 0, "first"
				if s.beat(1, 0); i < 25 {
					s.edge, s.leg = 1, other
					s.say(map[string]field.Reading{field.Heartbeat: {Time: sample.Now()}})
				}
			}
			s.leg = other
		}
	}
	for name, c := range map[string]struct {
		isTwin bool
		late   sample.Time
		before func(*site)
	}{
		"a slow resend": {false, 4 * second, func(s *site) { s.beat(45, 0) }},
		"which has changes": {false, 4 * second, func(s *site) {
			s.beat(41, 0)
			first := at(inlet, sample.Now(), 1)
			s.keep(first)
			s.beat(4, 0)
			s.keep(at(inlet, sample.Now(), 2))
			s.edge = 1
			s.keep(first)
		}},
		"a leg that lags":          {true, 20 * second, bothLegs("second")},
		"one with its twin's name": {true, 20 * second, bothLegs("first")},
	} {
		t.Run(name, func(t *testing.T) {
			withTakers(t, c.isTwin, func(s *site) {
				c.before(s)
				s.edge = 1
				s.beat(8, -c.late)
				s.keep(at(stop, sample.Now()-c.late, 1))
				s.redate()
				if points := s.samples(stop); len(points) != 1 || points[0].Offset != 0 {
					s.Errorf("the changes are %+v", points)
				}
			})
		})
	}
}
