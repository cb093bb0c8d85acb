package satlink

import (
	"testing"
	"time"
)

// A spare has never probed when it is told the link's rate.
func TestAnIdleSenderThatIsToldALowRateProbesEverLess(t *testing.T) {
	p := newPacer(600*time.Millisecond, 0)
	p.setRate(2e6 / 8)
	p.promising = false
	probes := 0
	for now := time.Duration(0); now < time.Minute; now += heartbeat {
		if p.doubts(now) {
			p.tests(now)
			probes++
		}
	}
	if probes < 4 || probes > 8 {
		t.Errorf("it probed %d times in a minute", probes)
	}
}
