package field_test

import (
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/sample"
)

func TestOfAChangeAndARefusalWithOneTimeTheLaterCounts(t *testing.T) {
	good, refused := [2]sample.Time{10, 2}, [2]sample.Time{10, -1}
	for name, c := range map[string]struct {
		writes [][][2]sample.Time
		want   string
	}{
		"put right in the same write": {[][][2]sample.Time{{refused, good}}, "[1 2 2]"},
		"put right in the next":       {[][][2]sample.Time{{refused}, {good}}, "[1 2 2]"},
		"refused in the same write":   {[][][2]sample.Time{{good, refused}}, "[1 ? ?]"},
		"refused in the next":         {[][][2]sample.Time{{good}, {refused}}, "[1 ? ?]"},
		"both sent again":             {[][][2]sample.Time{{good, refused}, {good, refused}}, "[1 ? ?]"},
	} {
		t.Run(name, func(t *testing.T) {
			withSite(t, func(s *site) {
				s.mixed([2]sample.Time{0, 1})
				time.Sleep(30 * time.Second)
				for _, changes := range c.writes {
					s.mixed(changes...)
					time.Sleep(time.Second)
				}
				s.expectHeld(inlet, c.want, 5, 15, 35)
			})
		})
	}
}

func TestAChangeRightAfterItsClockIsPutRightKeepsItsPlace(t *testing.T) {
	withClocks(t, func(s *site) {
		s.keep(at(inlet, sample.Now()+10*second, 0))
		s.steady(20*time.Second, 10*second)
		s.keep(at(inlet, sample.Now()+10*second, 1))
		s.steady(3*time.Second, 10*second)
		time.Sleep(300 * time.Millisecond)
		s.keep(at(inlet, sample.Now(), 2))
		s.steady(10*time.Second, 0)
		s.redate()
		s.expectHeld(inlet, "[1 2]", 22, 30)
	})
}

func TestAChangeThatIsOvertakenOnAFastClockKeepsItsPlace(t *testing.T) {
	for name, edge := range map[string]int{"beside its gateway's periodic samples": 0, "at another edge": 1} {
		t.Run(name, func(t *testing.T) {
			withClocks(t, func(s *site) {
				s.keep(at(inlet, sample.Now()+5*second, 0))
				s.steady(20*time.Second, 5*second)
				overtaken := at(inlet, sample.Now()+5*second, 20)
				s.steady(2*time.Second, 5*second)
				s.keep(at(inlet, sample.Now()+5*second, 22))
				s.steady(3*time.Second, 5*second)
				s.edge = edge
				s.keep(overtaken)
				s.edge = 0
				s.steady(5*time.Second, 5*second)
				s.redate()
				s.expectTrueTimes(inlet, 3)
			})
		})
	}
}

func TestAChangeInABacklogKeepsItsGatewaysOffset(t *testing.T) {
	for _, outage := range []time.Duration{10 * time.Second, 30 * time.Second} {
		withClocks(t, func(s *site) {
			s.keep(at(inlet, sample.Now()+10*second, 0))
			s.steady(20*time.Second, 10*second)
			backlog := s.buffer(outage, 10*second)
			timely := &backlog[len(backlog)-10]
			*timely = append(*timely, at(inlet, (*timely)[9].Time, (*timely)[9].Value))
			s.drain(backlog)
			s.expectTrueTimes(inlet, 2)
		})
	}
}
