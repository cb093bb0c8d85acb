package series

import (
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
)

func TestJitterOfASlowSensorIsNoLoss(t *testing.T) {
	s := story{shape: Shape{Kind: kind, Sensors: 1, Period: second}}
	for n := range sample.Time(40) {
		jitter := (n%2*50 - 25) * ms
		if 20 <= n && n < 25 {
			jitter = -270 * ms
		} else if n == 25 {
			jitter = 270 * ms
		}
		s.send(n*second, says(n*second+jitter, 1))
	}
	s.expectHoles(t, between(second, 38*second))
}

func TestTimesInMillisecondsShowOnlyRealLosses(t *testing.T) {
	for _, hz := range []sample.Time{600, 750, 800, 900} {
		for _, lost := range []sample.Time{-1, 100, 101, 102} {
			s := story{shape: Shape{Kind: kind, Sensors: 1, Period: second / hz}}
			for n := range hz {
				if n != lost {
					s.send(second, says(n*second/hz/ms*ms, 1))
				}
			}
			if holes := s.read(between(0, 900*ms)).Holes; len(holes) > 1 || (len(holes) == 0) != (lost < 0) {
				t.Errorf("at %d Hz and without sample %d, the holes are %v", hz, lost, holes)
			}
		}
	}
}
