package dating

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
)

// A clock steps back 10 s about when its gateway is cut off. One sensor's values go round in a time that divides the step, so
// that its second run echoes its first. Another's show that those messages are no resends.
func TestASensorThatRepeatsItselfKeepsItsSecondRun(t *testing.T) {
	for n := range *gateways {
		r := rand.New(rand.NewPCG(*firstSeed+n, 5))
		cycle, from, most := oneOf[uint64](r, 2, 5, 20), oneOf(r, 1000, 1020), oneOf(r, 9, 25, 300)
		shows := story(after100(0, -10), always(0), sample.Span{})[:1800]
		copy(shows[from:], shuffle(r, shows[from:1300], most, 130*second+10*ms))
		fresh := Fresh{}
		fresh.Add(shows)
		samples := slices.Clone(shows)
		for i := range samples {
			samples[i].Says = samples[i].Says / uint64(period) % cycle
		}
		Periodic(samples, period, fresh, Terms{})
		for i := range samples {
			samples[i].Says = shows[i].Says
		}
		if bad := misdated(samples); len(bad) > 0 {
			t.Errorf("seed %d: with a cycle of %d and messages of %d, %d are misdated, from %+v", *firstSeed+n, cycle, most, len(bad), bad[0])
		}
	}
}
