package mqtt

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// A right clock sent it 1 s into the stall, or one that is 5 s slow sent it 6 s in.
func TestAMessageThatLayUnreadProvesNothingOfItsClock(t *testing.T) {
	onBench(t, func(b *bench) {
		b.inputs.Stalls.UnreadSince()
		time.Sleep(time.Second)
		stamp := sample.Now()
		time.Sleep(8 * time.Second)
		b.hungUp = make(chan struct{})
		close(b.hungUp)
		b.deliver(packet{topic: "windsnap/1/gearbox_oil_temp", payload: fmt.Appendf(nil, `{"time":%d,"value":1}`, stamp/sample.Millisecond)})
		const oilTemp = 1
		caveats := b.farm.Read(1, oilTemp, sample.Span{From: stamp - 1, To: stamp}).Caveats
		if !slices.ContainsFunc(caveats, func(c records.Caveat) bool { return c.Timing == records.Unverified && c.Lag >= 5*sample.Second }) {
			t.Errorf("its caveats are %+v", caveats)
		}
	})
}
