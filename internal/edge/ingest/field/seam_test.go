package field_test

import (
	"slices"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/sample"
)

// A fast clock's offset takes in its gateway's delay. When it is put right, its runs overlap by that much.
func TestOnlyAnOverlapThatNoDelayExplainsIsASecondRun(t *testing.T) {
	for delay, want := range map[sample.Time]bool{200 * ms: false, 870 * ms: false, 6 * second: true} {
		withSite(t, func(s *site) {
			s.steady(20*time.Second, sample.Hour-delay)
			s.steady(20*time.Second, -delay)
			points := s.samples(oil)
			got := slices.ContainsFunc(points, func(p sample.Point) bool { return p.Incarnation == sample.Stepped })
			if got != want || len(points) != 400 {
				s.Errorf("with a delay of %v s there are %d samples, and a second run: %v", delay.Seconds(), len(points), got)
			}
		})
	}
}

// The steady sensor's second run has the stamps and values of its first.
func TestASteadySensorKeepsBothRunsOfOneMessage(t *testing.T) {
	for name, c := range map[string]struct {
		before   time.Duration
		hasOther bool
	}{
		"the second run leads up to the first": {7 * time.Second, false},
		"another sensor has two values":        {25 * time.Second, true},
	} {
		t.Run(name, func(t *testing.T) {
			withSite(t, func(s *site) {
				var message []reading
				read := func(d time.Duration, ahead sample.Time, sends bool) {
					s.every(d, func(now sample.Time, value float64) {
						if message = append(message, at(pressure, now+ahead, 5)); c.hasOther {
							message = append(message, at(oil, now+ahead, value))
						}
						if sends {
							s.keep(message...)
							message = nil
						}
					})
				}
				read(40*time.Second, 20*second, true)
				read(c.before, 20*second, false)
				read(23*time.Second, 0, false)
				read(15*time.Second, 0, true)
				s.redate()
				holes := s.farm.Read(1, pressure, sample.Span{From: s.start + second, To: sample.Now()}).Holes
				if got, want := len(s.samples(pressure)), int((sample.Now()-s.start)/(100*ms)); got != want || holes != nil {
					s.Errorf("it has %d of %d samples, and the holes %+v", got, want, holes)
				}
			})
		})
	}
}
