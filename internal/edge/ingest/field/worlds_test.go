package field_test

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// In one world a right clock's sample comes at once. In the other a clock is 5 s fast, and its sample is held for 5 s.
func TestAFastClockBehindAnEqualDelayHasATrueWord(t *testing.T) {
	const ahead = 5 * second
	for name, c := range map[string]struct {
		kind   sample.KindID
		before func(*site)
		want   records.Timing
	}{
		"nothing has shown it":  {inlet, func(*site) {}, records.AsSent},
		"periodic samples have": {oil, func(s *site) { s.steady(20*time.Second, ahead) }, records.Unverified},
		"the last change but one has": {inlet, func(s *site) {
			s.keep(s.change(ahead))
			time.Sleep(time.Minute)
			s.keep(s.change(0))
		}, records.Estimated},
		"the last change has": {inlet, func(s *site) { s.keep(s.change(ahead)) }, records.Estimated},
		"another switch has":  {inlet, func(s *site) { s.keep(at(stop, sample.Now()+ahead, 1)) }, records.Unverified},
	} {
		for _, held := range []sample.Time{0, ahead} {
			t.Run(name, func(t *testing.T) {
				withSite(t, func(s *site) {
					c.before(s)
					time.Sleep(time.Duration(10*second - held))
					taken := at(c.kind, sample.Now()+held, 1)
					time.Sleep(time.Duration(held))
					s.keep(taken)
					arrived := sample.Now()
					if time.Sleep(20 * time.Second); c.kind == oil {
						s.steady(12*time.Second, 0)
					}
					s.redate()
					points := s.samples(c.kind)
					p := points[slices.IndexFunc(points, func(p sample.Point) bool { return p.Time-p.Offset == arrived })]
					if got := s.timingOf(c.kind, p); got != c.want {
						s.Errorf("it is %v", got)
					}
				})
			})
		}
	}
	if words := api.TimingWords(api.AsSent, 0); !strings.Contains(words, "fast by as long as its gateway held them") {
		t.Errorf("this is false of the fast clock: %s", words)
	}
}

// In the second world two messages with the same stamps have changed places. Only their values differ.
func TestSamplesThatFitBothSidesOfAStepBackAreUnverified(t *testing.T) {
	for _, ahead := range []sample.Time{0, 4 * second} {
		for _, swapped := range []bool{false, true} {
			withSite(t, func(s *site) {
				s.steady(20*time.Second, ahead)
				backlog := slices.Concat(s.buffer(6*time.Second, ahead), s.buffer(7*time.Second, ahead-4*second))
				if swapped {
					backlog[5], backlog[9] = backlog[9], backlog[5]
				}
				s.flush(backlog)
				s.steady(12*time.Second, ahead-4*second)
				s.redate()
				for _, p := range s.samples(oil) {
					at, timing := (p.Time - s.start).Seconds(), s.timingOf(oil, p)
					isWrong, isPlain := math.Abs(at-p.Value) > 2, at <= 20 || at > 31
					if isWrong && timing != records.Unverified || isPlain && timing == records.Unverified {
						s.Fatalf("%v, swapped %v: the sample of %v s is at %v s, and %v", ahead.Seconds(), swapped, p.Value, at, timing)
					}
				}
				if !swapped {
					s.expectNearTrueTimes(oil, 450, 0.01)
				}
			})
		}
	}
}

// A clock jumps ahead and is put right, all in one outage. No stamp is ahead of its arrival, so only the two runs' overlap shows that.
func TestALiveSampleDoesNotSpeakForARunThatLiesOnAnother(t *testing.T) {
	for _, ahead := range []sample.Time{8 * second, 8*second + 30*sample.Millisecond} {
		for _, newestFirst := range []bool{false, true} {
			withSite(t, func(s *site) {
				s.steady(20*time.Second, 0)
				backlog := slices.Concat(s.buffer(20*time.Second, ahead), s.buffer(15*time.Second, 0))
				if newestFirst {
					slices.Reverse(backlog)
				}
				s.flush(backlog)
				s.steady(12*time.Second, 0)
				for _, p := range s.samples(oil) {
					at, timing := (p.Time - s.start).Seconds(), s.timingOf(oil, p)
					if isWrong, isPlain := math.Abs(at-p.Value) > 2, at <= 20 || at > 49; isWrong && timing != records.Unverified || isPlain && timing == records.Unverified {
						s.Fatalf("%v, newest first %v: the sample of %v s is at %v s, and %v", ahead.Seconds(), newestFirst, p.Value, at, timing)
					}
				}
			})
		}
	}
}
