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
	withSite(t, func(s *site) {
		s.keep(at(inlet, sample.Now()+10*second, 0))
		s.steady(20*time.Second, 10*second)
		s.keep(at(inlet, sample.Now()+10*second, 1))
		s.steady(3*time.Second, 10*second)
		time.Sleep(300 * time.Millisecond)
		s.keep(at(inlet, sample.Now(), 2))
		s.steady(10*time.Second, 0)
		s.expectHeld(inlet, "[1 2]", 22, 30)
	})
}
