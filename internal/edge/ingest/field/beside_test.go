package field_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/sample"
)

// relay returns what a gateway gets in some time, in that order: the oil temperature, and a switch's changes at some seconds since the start.
func (s *site) relay(d time.Duration, oilAhead, switchAhead sample.Time, changes ...sample.Time) (got []reading) {
	s.every(d, func(now sample.Time, value float64) {
		got = append(got, at(oil, now+oilAhead, value))
		if since := now - s.start; since%second == 0 && slices.Contains(changes, since/second) {
			got = append(got, at(inlet, now+switchAhead, value))
		}
	})
	return got
}

// eachBacklog has the oil temperature's clock step forward at 20 s, while its gateway is cut off for a minute.
func eachBacklog(t *testing.T, story func(s *site, ahead sample.Time, send func([]reading))) {
	for _, ahead := range []sample.Time{2500 * ms, 10 * second, 45 * second} {
		for _, size := range []int{10, 137, 1000} {
			for _, newestFirst := range []bool{false, true} {
				t.Run(fmt.Sprint(time.Duration(ahead), ", ", size, " to a message, ", newestFirst), func(t *testing.T) {
					withSite(t, func(s *site) {
						s.steady(20*time.Second, 0)
						story(s, ahead, func(backlog []reading) {
							messages := slices.Collect(slices.Chunk(backlog, size))
							if newestFirst {
								slices.Reverse(messages)
							}
							for _, message := range messages {
								time.Sleep(time.Millisecond)
								s.edge = (s.edge + 1) % 3
								s.keep(message...)
							}
							s.steady(2*time.Second, ahead)
							s.redate()
						})
					})
				})
			}
		}
	}
}

func TestALateChangeFollowsItsGatewaysStep(t *testing.T) {
	eachBacklog(t, func(s *site, ahead sample.Time, send func([]reading)) {
		send(slices.Concat(s.relay(5*time.Second, 0, 0, 22), s.relay(55*time.Second, ahead, ahead, 31, 33, 60)))
		s.expectNearTrueTimes(inlet, 4, 2)
	})
}

func TestALateChangeOfAnotherClockStays(t *testing.T) {
	eachBacklog(t, func(s *site, ahead sample.Time, send func([]reading)) {
		send(slices.Concat(s.relay(5*time.Second, 0, 0, 22, 25), s.relay(55*time.Second, ahead, 0, 26, 28, 31, 33, 35, 60, 79)))
		s.keep(at(inlet, sample.Now(), (sample.Now() - s.start).Seconds()))
		s.expectTrueTimes(inlet, 10)
	})
}

func TestAChangeThatHasMovedCountsOnceWhenItIsPolled(t *testing.T) {
	eachBacklog(t, func(s *site, ahead sample.Time, send func([]reading)) {
		send(s.relay(time.Minute, ahead, ahead, 25))
		s.keep(at(inlet, s.start+25*second+ahead, 25))
		s.expectNearTrueTimes(inlet, 1, 2)
	})
}

func TestALoneChangeMovesWithThoseOfItsSensorThatShowTheirClock(t *testing.T) {
	withSite(t, func(s *site) {
		s.steady(20*time.Second, 0)
		before, after := s.relay(10*time.Second, 10*second, 0), s.relay(30*time.Second, 10*second, 10*second, 32)
		for _, message := range [][]reading{before, {at(inlet, s.start+40*second, 30)}, after[:50], after[50:]} {
			time.Sleep(time.Millisecond)
			s.keep(message...)
		}
		s.redate()
		s.expectNearTrueTimes(inlet, 2, 2)
	})
}

func TestChangesInFlushesFollowTheirClockBothWays(t *testing.T) {
	for _, ahead := range []sample.Time{3 * second, 20 * second, sample.Hour} {
		for _, last := range []sample.Time{51, 52, 56, 61, 71} {
			t.Run(fmt.Sprint(time.Duration(ahead), ", at ", int(last)), func(t *testing.T) {
				withSite(t, func(s *site) {
					for _, wrongBy := range []sample.Time{0, ahead, 0, 0} {
						for range 4 {
							s.keep(s.relay(5*time.Second, wrongBy, wrongBy, 6, 26, last)...)
							s.redate()
						}
					}
					s.expectTrueTimes(inlet, 3)
				})
			})
		}
	}
}

func TestChangesOfARightClockStayInFlushesOfAFastOne(t *testing.T) {
	isChange := func(r reading) bool { return r.kind == inlet }
	for _, layout := range []string{"in order", "first", "last"} {
		for _, ahead := range []sample.Time{2500 * ms, 3 * second, 8 * second} {
			t.Run(fmt.Sprint(layout, " ", time.Duration(ahead)), func(t *testing.T) {
				withSite(t, func(s *site) {
					for n := range sample.Time(10) {
						flush := s.relay(10*time.Second, ahead+7*ms, 0, 11*n+1)
						changes := slices.DeleteFunc(slices.Clone(flush), func(r reading) bool { return !isChange(r) })
						switch layout {
						case "first":
							flush = slices.Concat(changes, slices.DeleteFunc(flush, isChange))
						case "last":
							flush = slices.Concat(slices.DeleteFunc(flush, isChange), changes)
						}
						s.keep(flush...)
						s.redate()
					}
					s.expectTrueTimes(inlet, 10)
				})
			})
		}
	}
}
