package series

import (
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
)

// A gateway sends no times. Its sample of 1.1 s seems to come 64 ms late. If that only repeats the one before to another edge,
// the gateway may have had no answer, and dropped the real one. Or its value has stood still. The farm got nothing on time in both.
func TestAResendWithNoTimeStandsInForNoLostSample(t *testing.T) {
	for name, c := range map[string]struct {
		takers [3]uint64 // Of those before 1 s, of that, and of the rest.
		values [3]float64
		lacks  bool
	}{
		"a resend":                        {[3]uint64{1, 1, 2}, [3]float64{4, 5, 5}, true},
		"a resend of a steady value":      {[3]uint64{1, 1, 2}, [3]float64{5, 5, 5}, true},
		"a resend by one that roams":      {[3]uint64{3, 1, 2}, [3]float64{4, 5, 5}, true},
		"a new value at another edge":     {[3]uint64{1, 1, 2}, [3]float64{4, 5, 6}, false},
		"the same value at the same edge": {[3]uint64{1, 1, 1}, [3]float64{4, 5, 5}, false},
		"a steady value that roams":       {[3]uint64{3, 1, 2}, [3]float64{5, 5, 5}, false},
	} {
		s := story{shape: tenHertz}
		for n := range sample.Time(20) {
			at, part := n*100*ms, min(max(n-9, 0), 2)
			if n == 11 {
				at += 64 * ms
			}
			s.send(at, Reading{Time: t0 + at, Value: c.values[part], Mode: Untimed}).ID.Taker = c.takers[part]
		}
		if holes := s.read(between(0, 1900*ms)).Holes; (len(holes) > 0) != c.lacks {
			t.Errorf("%s: the holes are %v", name, holes)
		}
	}
}
