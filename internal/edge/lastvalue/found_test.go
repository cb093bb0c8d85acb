package lastvalue

import (
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
)

func TestAFoundTakesBackOnlyItsOwnLostInAnyOrderAndThroughACarry(t *testing.T) {
	const second = sample.Second
	overtaken := Notice{Kind: Lost, Traits: Numbered, Origin: Origin{1, 7}, From: 20 * second, Time: 20 * second, Arrived: 21 * second}
	found, twin, refused := overtaken, overtaken, Notice{Kind: Lost, Origin: Origin{Gateway: 1}, From: 15 * second, Time: 15 * second}
	found.Kind, found.Arrived = Found, 40*second
	twin.Source, twin.Place = 8, 1
	for name, c := range map[string]struct {
		notices []Notice
		isKnown bool
	}{
		"it never comes":             {[]Notice{overtaken}, false},
		"it comes":                   {[]Notice{overtaken, found}, true},
		"the word of that is first":  {[]Notice{found, overtaken}, true},
		"another is missing too":     {[]Notice{overtaken, twin, found}, false},
		"a change was refused first": {[]Notice{refused, overtaken, found}, false},
	} {
		for carriedAfter := range len(c.notices) + 1 {
			var s Sensor
			var lives Lives
			for i, n := range slices.Clone(c.notices) {
				if s.Add(n); i+1 == carriedAfter {
					s.Forget(30*second, nil, &lives)
				}
			}
			change := &Change{Origin: Origin{Gateway: 1}, Dated: 10 * second, At: 10 * second, Arrived: 10 * second}
			if v := s.Judge(change, nil, sample.Span{From: 35 * second, To: 50 * second}, &lives); (len(v.Unknown) == 0) != c.isKnown {
				t.Errorf("%s, with a carry after %d notices: it is unknown in %v", name, carriedAfter, v.Unknown)
			}
		}
	}
}
