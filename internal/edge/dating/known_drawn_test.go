//go:build known

package dating

import "testing"

// These are the gateways, of the first 60,000, that fail TestADrawnSampleIsAtItsTrueTimeOrPlainlyLate.
func TestKnownAFastClockThatStepsBesideAGapIsDated(t *testing.T) {
	for _, seed := range []uint64{22196, 23473, 34524, 37320, 40929, 51609, 53098} {
		g := drawGateway(seed)
		Periodic(g.samples, period, nil, Terms{})
		wantTrueTimes(t, seed, g)
	}
}
