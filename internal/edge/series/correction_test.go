package series

import (
	"testing"

	"github.com/windsnap/windsnap/internal/edge/dating"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
)

func TestALateChangeGoesByTheOffsetOfOneThatOnlyACarryHas(t *testing.T) {
	shape, kinds := Shape{Sensors: 1, OnChange: true}, sample.KindsOf(0)
	change := func(number uint64, arrived sample.Time, r Reading) log.Entry {
		return log.Entry{
			ID: log.ID{Taker: 1, Number: number}, Form: log.Field, Flags: log.Changes, Arrived: arrived, Kinds: kinds,
			Span: sample.Span{From: r.Farm() - 1, To: r.Farm()}, Data: log.AppendSection(nil, 0, AppendReadings(nil, []Reading{r})),
		}
	}
	first := change(1, watchBegins, Reading{Time: watchBegins + seconds(8), Offset: seconds(-8)})
	carry := log.Entry{
		ID: log.ID{Taker: 1, Number: 2}, Form: log.Field, Flags: log.Carry, Arrived: watchBegins + seconds(30), Kinds: kinds,
		Data: Carry([]log.Entry{first}, shape, watchBegins+seconds(30)),
	}
	late := change(3, watchBegins+seconds(100), Reading{Time: watchBegins + seconds(68), Value: 1})
	c := Correct([]log.Entry{late, carry}, []Shape{shape}, kinds, dating.Terms{Settled: watchBegins + seconds(50)}, late.Arrived)
	if len(c.Copies) != 1 || c.Copies[0].Span.To != watchBegins+seconds(60) {
		t.Errorf("the copies are %+v", c.Copies)
	}
}
