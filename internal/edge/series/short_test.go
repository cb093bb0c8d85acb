package series

import (
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
)

func TestARoundedSecondThatLacksSamplesEndsInAHole(t *testing.T) {
	for name, c := range map[string]struct {
		counts            []sample.Time // In each second. The last but one is looked at.
		isSteady, resends bool
		want              bool
	}{
		"the next overtakes its rest":  {counts: []sample.Time{10, 10, 5, 10}, want: true},
		"and its start is resent":      {counts: []sample.Time{10, 10, 5, 10}, resends: true, want: true},
		"a steady value":               {counts: []sample.Time{10, 10, 5, 10}, isSteady: true, want: true},
		"the one before was short too": {counts: []sample.Time{10, 5, 5, 10}, want: true},
		"a slow sensor's":              {counts: []sample.Time{6, 6, 6, 3, 6}, want: true},
		"it is whole":                  {counts: []sample.Time{10, 10, 10, 10}},
		"it is whole and steady":       {counts: []sample.Time{10, 10, 10, 10}, isSteady: true},
		"jitter":                       {counts: []sample.Time{10, 11, 9, 11}},
		"the sensor is slow":           {counts: []sample.Time{5, 6, 5, 4, 6}},
	} {
		t.Run(name, func(t *testing.T) {
			s, value := story{shape: tenHertz}, 0.0
			var at sample.Time
			for _, count := range c.counts {
				at += second
				var message []Reading
				for range count {
					if !c.isSteady {
						value++
					}
					message = append(message, says(at, value))
				}
				if s.send(at+second, message...); c.resends {
					s.send(at+second+ms, message...)
				}
			}
			if holes := s.read(between(at-second-1, at)).Holes; (len(holes) > 0) != c.want {
				t.Errorf("the holes are %+v", holes)
			}
		})
	}
}

// The next second overtakes all of one but its first sample.
func TestTheOvertakenRestOfATwinsSteadySecondLiesInAHole(t *testing.T) {
	s := story{shape: tenHertz}
	for n := range sample.Time(120) {
		r := says(n/10*second, float64(n))
		if r.SetLeg(LegOf(1)); n <= 100 || n >= 110 {
			s.send(n*100*ms+10*ms, r)
		}
	}
	if len(s.read(between(10*second-1, 11*second)).Holes) == 0 {
		t.Error("most of a second is missing, and leaves no hole")
	}
}
