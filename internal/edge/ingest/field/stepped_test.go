package field_test

import (
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/edge/ingest/field"
	"github.com/windsnap/windsnap/internal/sample"
)

func TestAStepBackThatOnlyHeartbeatsShowOutlastsAMoveOrADelay(t *testing.T) {
	for name, upset := range map[string]func(s *site, step sample.Time){
		"a move":  func(s *site, _ sample.Time) { s.edge++ },
		"a delay": func(s *site, step sample.Time) { s.beat(1, step-5*second) },
	} {
		for _, step := range []sample.Time{-2 * sample.Minute, -sample.Hour} {
			for _, after := range []int{1, 15} {
				withSite(t, func(s *site) {
					s.keep(at(stop, sample.Now(), 0))
					s.beat(15, 0)
					s.beat(15, step)
					upset(s, step)
					s.beat(after, step)
					changed := (sample.Now() - s.start) / second
					s.keep(at(stop, sample.Now()+step, 1))
					s.beat(15, step)
					s.redate()
					if before, got := s.held(stop, changed-1), s.farm.Value(stop, sample.Now()-5*second); before != "[0]" || got != "1" {
						s.Errorf("%d s after %s, with a step of %v s, it goes from %s to %q", after, name, step.Seconds(), before, got)
					}
				})
			}
		}
	}
}

func TestAStepBackIsForgottenOnceTheClockIsPutRight(t *testing.T) {
	withSite(t, func(s *site) {
		const step = -20 * second
		s.keep(at(stop, sample.Now(), 0))
		s.beat(15, 0)
		s.beat(15, step)
		s.beat(30, 0)
		time.Sleep(20 * time.Second)
		s.edge++
		s.beat(1, step) // A backlog begins.
		s.keep(at(stop, s.start+61*second, 1))
		if points := s.samples(stop); len(points) != 2 || points[1].Time != s.start+61*second {
			s.Errorf("the changes are %+v", points)
		}
	})
}

func TestAChangeInTheWriteOfAStepBackIsMarkedAndThenMoved(t *testing.T) {
	for _, edge := range []int{0, 1} {
		withSite(t, func(s *site) {
			const step = -sample.Hour
			s.keep(at(stop, sample.Now(), 0))
			s.beat(15, 0)
			time.Sleep(2 * time.Second)
			s.edge = edge
			w, err := s.edges[edge].NewWrite("test", s.who)
			if err != nil {
				s.Fatal(err)
			}
			p, now := w.Turbine(0, []byte("T1")), sample.Now()
			w.Add(0, p, []byte(field.Heartbeat), field.Reading{Time: now - second})
			w.Add(0, p, []byte(s.farm.Catalog().Kinds[stop].Name), field.Reading{Time: now + step, Value: 1})
			w.Add(0, p, []byte(field.Heartbeat), field.Reading{Time: now + step})
			if _, _, err := w.Commit(s.Context()); err != nil {
				s.Fatal(err)
			}
			s.beat(20, step)
			s.expectStop(30, "0 order_unknown")
			s.redate()
			s.expectStop(16, "0")
			s.expectStop(18, "1")
			s.expectStop(30, "1")
		})
	}
}

func TestAChangeFollowsAStepBackThatAnotherEdgeProves(t *testing.T) {
	for _, step := range []sample.Time{-10 * second, -37 * second, -sample.Hour} {
		for _, before := range []int{0, 1} { // So many of the heartbeats after the step go to the first edge.
			for _, away := range []time.Duration{0, 15 * time.Second} {
				withSite(t, func(s *site) {
					s.beat(45, 0)
					s.keep(at(stop, sample.Now(), 0))
					s.beat(before, step)
					time.Sleep(500 * time.Millisecond)
					s.keep(at(stop, sample.Now()+step, 1))
					if s.edge = 1; away < time.Duration(-step) {
						time.Sleep(away)
					}
					s.beat(60, step)
					s.redate()
					if points := s.samples(stop); len(points) != 2 || points[1].Value != 1 || points[1].Offset != -step {
						s.Errorf("with a step of %v s, %d heartbeats and %v away, the changes are %+v", step.Seconds(), before, away, points)
					}
					if away == 0 {
						s.expectStop(60, "1")
					}
				})
			}
		}
	}
}

func TestLateHeartbeatsAtAnotherEdgeAreNoStepBack(t *testing.T) {
	const late = -20 * second
	for name, before := range map[string]func(s *site){
		"they were always late": func(s *site) { s.beat(45, late) },
		"they have just begun":  func(s *site) { s.beat(3, late) },
		"their delay has grown": func(s *site) { s.beat(45, 0); time.Sleep(20 * time.Second) },
		"they fill a pause":     func(s *site) { s.beat(45, 0); time.Sleep(30 * time.Second); s.beat(10, 0) },
	} {
		t.Run(name, func(t *testing.T) {
			withSite(t, func(s *site) {
				before(s)
				s.edge = 1
				s.beat(1, late)
				s.keep(at(stop, sample.Now()+late, 1))
				s.beat(8, late)
				s.keep(at(stop, sample.Now()+late, 0))
				s.redate()
				if points := s.samples(stop); len(points) != 2 || points[0].Offset != 0 || points[1].Offset != 0 {
					s.Errorf("the changes are %+v", points)
				}
			})
		})
	}
}
