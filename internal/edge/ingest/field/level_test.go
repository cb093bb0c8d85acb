package field_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/sample"
)

// flush sends what a gateway has gathered in messages of one second each, and has the farm look again.
func (s *site) flush(gathered ...[][]reading) {
	for _, message := range slices.Concat(gathered...) {
		time.Sleep(time.Microsecond)
		s.keep(message...)
	}
	s.farm.Redate(1, sample.Now()-2*sample.Minute)
}

func TestAClockIsPutRightThoughEachFlushIsSeveralMessages(t *testing.T) {
	for _, ahead := range []sample.Time{4 * second, 8 * second, 20 * second} {
		for _, every := range []time.Duration{5 * time.Second, 10 * time.Second} {
			for _, stepAfter := range []time.Duration{0, 2 * time.Second} {
				t.Run(fmt.Sprint(time.Duration(ahead), ", every ", every, ", ", stepAfter), func(t *testing.T) {
					withClocks(t, func(s *site) {
						s.steady(20*time.Second, ahead)
						for range 3 {
							s.flush(s.buffer(every, ahead))
						}
						s.flush(s.buffer(stepAfter, ahead), s.buffer(every-stepAfter, 0))
						for range 6 {
							s.flush(s.buffer(every, 0))
						}
						s.expectNearTrueTimes(oil, 200+int(every/(10*time.Millisecond)), 0.01)
					})
				})
			}
		}
	}
}

func TestABacklogMovesFromWhereItsClockWasSetBackPartOfTheWay(t *testing.T) {
	withClocks(t, func(s *site) {
		s.steady(time.Minute, 20*second)
		s.flush(s.buffer(5*time.Second, 20*second), s.buffer(40*time.Second, 12*second))
		s.steady(15*time.Second, 12*second)
		s.redate()
		s.expectNearTrueTimes(oil, 1200, 0.01)
	})
}

func TestFlushesOfAClockThatStaysFastKeepTheirOffset(t *testing.T) {
	for name, send := range map[string]func(*site, [][]reading){
		"in order":     func(s *site, flush [][]reading) { s.flush(flush) },
		"newest first": func(s *site, flush [][]reading) { slices.Reverse(flush); s.flush(flush) },
		"twice":        func(s *site, flush [][]reading) { s.flush(flush, flush) },
		"the newest half at another edge": func(s *site, flush [][]reading) {
			s.edge = 1
			s.flush(flush[5:])
			s.edge = 0
			s.flush(flush[:5])
		},
	} {
		t.Run(name, func(t *testing.T) {
			withClocks(t, func(s *site) {
				s.steady(20*time.Second, 20*second)
				for range 10 {
					send(s, s.buffer(10*time.Second, 20*second))
				}
				s.expectNearTrueTimes(oil, 1200, 0.01)
				if clocks := s.farm.Clocks(1); len(clocks) != 1 {
					s.Errorf("the ledger has %+v", clocks)
				}
			})
		})
	}
}

func TestABacklogThatDrainsSlowlyAfterAResendIsNoStepBack(t *testing.T) {
	withClocks(t, func(s *site) {
		s.steady(20*time.Second, 30*second)
		unanswered := s.buffer(5*time.Second, 30*second)
		s.flush(unanswered)
		time.Sleep(10 * time.Second)
		s.flush(unanswered)
		for n := range sample.Time(1000) {
			time.Sleep(90 * time.Millisecond)
			taken := 25*second + (n+1)*100*ms
			s.keep(at(oil, s.start+taken+30*second, taken.Seconds()))
		}
		s.redate()
		s.expectNearTrueTimes(oil, 1250, 0.01)
	})
}
