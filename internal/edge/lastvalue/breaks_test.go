package lastvalue

import (
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
)

func TestACarryOfManyBreaksSaysThatAValueIsUnsureSinceNoLaterThanItWas(t *testing.T) {
	gateway := Origin{Gateway: 1}
	var all, carried Lives
	for at := sample.Second; at <= 100*sample.Second; at += sample.Second {
		all.Add(Notice{Kind: Unread, Origin: gateway, From: at, Time: at})
	}
	inForce := all.InForce(sample.Hour, nil)
	for _, n := range inForce {
		carried.Add(n)
	}
	at := 40*sample.Second + 1
	change := &Change{Origin: gateway, Dated: at, At: at, Arrived: at}
	v := new(Sensor).Judge(change, nil, sample.Span{From: sample.Hour, To: 2 * sample.Hour}, &carried)
	if len(inForce) > 20 || len(v.Unsure) != 1 || v.Unsure[0].Since > 41*sample.Second {
		t.Errorf("%d notices give %+v", len(inForce), v.Unsure)
	}
}
