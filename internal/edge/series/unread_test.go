package series

import (
	"testing"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
)

func TestACarryFromWithinAStallKeepsAFailureThatLayUnreadInItsPlace(t *testing.T) {
	const began, second = 1000 * sample.Hour, sample.Second
	shape, stall := Shape{Sensors: 1, OnChange: true}, sample.Span{From: began + 5*second, To: began + 20*second}
	entry := func(number uint64, arrived sample.Time, readings ...Reading) log.Entry {
		return log.Entry{
			ID: log.ID{Taker: 1, Number: number}, Form: log.Field, Flags: log.Changes, Arrived: arrived, Kinds: sample.KindsOf(0),
			Span: sample.Span{From: began - 1, To: began}, Data: log.AppendSection(nil, 0, AppendReadings(nil, readings)),
		}
	}
	sent := []log.Entry{
		entry(1, began, Reading{Time: began, Value: 1, Gateway: 1}),
		entry(2, stall.From, Reading{Time: began, Value: 1, Gateway: 1, Quality: sample.Bad}, StallOf(began, stall)),
	}
	carry := entry(3, stall.To, Reading{})
	carry.Flags, carry.Span.To, carry.Data = log.Carry, began+10*second, Carry(sent, shape, began+10*second)
	for name, entries := range map[string][]log.Entry{"as sent": sent, "carried": {carry}, "both": append(sent, carry)} {
		served := gather(entries, shape).sensors[0].served()
		if len(served.kept) != 2 || served.kept[1].Farm() != stall.To || !served.vague.Covers(sample.Span{From: stall.From, To: stall.To - 1}) {
			t.Errorf("%s: it serves %+v, and is unsure in %v", name, served.kept, served.vague)
		}
	}
}
