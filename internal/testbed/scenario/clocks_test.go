package scenario

import (
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/testbed/record"
)

func TestTheSpreadOfClocksAllowsForTheRoundTrip(t *testing.T) {
	clocks := []record.HostClock{{Ahead: 5 * time.Second, Within: time.Second}, {Ahead: -time.Second, Within: 2 * time.Second}}
	if got := clockSpread(clocks); got != [2]float64{4, 9} {
		t.Errorf("got %v", got)
	}
}
