package mqtt

import (
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// The sample comes at the start of a stall in one world, and at its end in the other.
func TestAnUntimedSampleThatIsReadOnWakingGivesTheStall(t *testing.T) {
	const stall = 5 * time.Second
	for _, before := range []time.Duration{time.Millisecond, stall} {
		onBench(t, func(b *bench) {
			b.inputs.Stalls.UnreadSince()
			time.Sleep(before)
			came := sample.Now()
			time.Sleep(stall - before)
			b.deliver(packet{topic: "windsnap/1/power", payload: []byte("1")})
			dated := b.farm.Points(1, power, 0)[0].Time
			got := b.farm.Read(1, power, sample.Span{From: dated - 1, To: dated}).Caveats
			if len(got) != 1 || got[0].Timing != records.Arrival || !got[0].Stall.Has(came) || got[0].Stall.Len() > sample.Time(stall) {
				t.Errorf("a sample that came at %d has the caveats %+v", came, got)
			}
		})
	}
}
