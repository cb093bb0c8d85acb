package dating

import (
	"math/rand/v2"
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

func TestASlewedClockLosesItsOffsetWhateverIsSettled(t *testing.T) {
	for _, fast := range []float64{3, 4, 5, 12} {
		samples := story(func(t float64) float64 { return min(fast, max(0, fast-(t-15)*0.08)) }, always(0), sample.Span{})
		Periodic(samples, period, nil, Terms{})
		if bad := misdated(samples[3000:]); len(bad) > 0 {
			t.Errorf("from %v s fast, %d are misdated, from %+v", fast, len(bad), bad[0])
		}
		// The lag of what is settled is that of a right clock already.
		for i := range samples {
			samples[i].Offset = -sample.Time(fast) * second
		}
		Periodic(samples, period, nil, Terms{Settled: samples[2999].Arrived})
		if bad := misdated(samples[3100:]); len(bad) > 0 {
			t.Errorf("with %v s settled, %d are misdated, from %+v", fast, len(bad), bad[0])
		}
	}
}

// A lag can hold for liveAfter while its stamps advance by a little less. That must not settle the old offset again.
func TestAWatchCallsForALookSoonAfterASlewThoughArrivalsJitter(t *testing.T) {
	const fast, right = 4 * second, epoch + 65*second
	clocks := []records.Clock{{Sensors: []records.SensorID{0}, Offset: -fast, At: epoch}}
	for seed := range uint64(50) {
		dice, w, look := rand.New(rand.NewPCG(seed, 0)), Watch{Period: period}, false
		taken := epoch
		for ; taken < right+35*second && !look; taken += period {
			stamp, now := taken+min(fast, max(0, right-taken)*8/100), taken+between(dice, 1, 90)*ms
			w.Add(Sent{First: stamp, Last: stamp, Arrived: now, Offset: -fast, Says: uint64(taken)}, now)
			_, look = w.Check(clocks, now)
		}
		if !look || taken < right {
			t.Errorf("seed %d: %v s after the clock is right, it looks: %t", seed, (taken - right).Seconds(), look)
		}
	}
}
