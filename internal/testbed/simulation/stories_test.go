package simulation

import "testing"

func TestHealthy(t *testing.T) {
	s := small(rawLimit, rolling, twoInputs, acrossTurbines, silent, storm, flapper, otherFarms)
	for i, r := range s.rules {
		s.trip(r, 1, 1+i%3, 5*second)
	}
	play(t, s, nil, func(r *run) { t.Log(len(r.alerts), r.now().Seconds()) })
}
