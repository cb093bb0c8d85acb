package lastvalue

import (
	"testing"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
)

func TestABirthThatItsOwnProcessHasReplacedIsNoOrphan(t *testing.T) {
	var s Sensor
	for _, at := range []sample.Time{sample.Second, sample.Minute} {
		s.Add(Notice{Kind: Affirm, Origin: Origin{Gateway: 1}, Time: at, Entry: log.ID{Taker: 7}})
	}
	if open := s.Connections(nil); len(open) != 1 || open[0].Replaced != sample.Forever {
		t.Errorf("the connections are %+v", open)
	}
}
