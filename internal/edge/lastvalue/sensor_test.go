package lastvalue

import (
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
)

func TestASensorIsSharedWhicheverOriginReportsFirst(t *testing.T) {
	for _, gateways := range [][]uint32{{0, 1}, {1, 0}, {1, 2}, {0, 0}, {1, 1}} {
		var s Sensor
		for i, gateway := range gateways {
			at := sample.Time(i+1) * sample.Second
			s.Add(Notice{Kind: Report, Origin: Origin{Gateway: gateway}, From: at, Time: at, Arrived: at})
		}
		if want := gateways[0] != gateways[1]; s.isShared != want {
			t.Errorf("after reports of the gateways %v, that it is shared is %t", gateways, s.isShared)
		}
	}
}
