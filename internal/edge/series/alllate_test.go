package series

import (
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

func TestTheQuickTimingOfABacklogIsThatOfTheLongWay(t *testing.T) {
	const start, period, rows = 1000 * sample.Second, 100 * sample.Millisecond, 5
	shape, quick, proved := Shape{Kind: 1, Sensors: 3, Period: period}, 0, 0
	for seed := range uint64(500) {
		dice := rand.New(rand.NewPCG(seed, 0))
		upTo := func(most sample.Time) sample.Time { return sample.Time(dice.Int64N(int64(most))) }
		var entries []log.Entry
		arrived := start + upTo(20*sample.Second)
		for from := start; from < start+20*sample.Second; from += rows * period {
			var readings []Reading
			for i := range shape.Sensors * rows {
				readings = append(readings, Reading{Sensor: uint16(i / rows), Time: from + sample.Time(i%rows+1)*period - upTo(sample.Millisecond)})
			}
			arrived = max(arrived+1+upTo(rows*period), from+rows*period)
			entries = append(entries, log.Entry{
				ID: log.ID{Number: uint64(from)}, Form: log.Field, Arrived: arrived, Span: sample.Span{From: from, To: from + rows*period},
				Kinds: sample.KindsOf(shape.Kind), Data: log.AppendSection(nil, shape.Kind, AppendReadings(nil, readings)),
			})
		}
		from := start + sample.Second + upTo(10*sample.Second)
		span := sample.Span{From: from, To: from + 1 + upTo(8*sample.Second)}
		read := Read(entries, shape, span, false).Caveats
		if want := gather(entries, shape).timings(span); !reflect.DeepEqual(read, want) {
			t.Fatalf("seed %d: a read has %+v, want %+v", seed, read, want)
		}
		if read == nil {
			proved++
		}
		chain := steady{shape: shape}
		for i := range entries {
			chain.add(partOf(&entries[i]))
		}
		got, ok := chain.allLate(span)
		if !ok {
			continue
		}
		quick++
		if want := gather(entries, shape).timings(span); !reflect.DeepEqual(records.Caveats{got}, want) {
			t.Fatalf("seed %d: got %+v, want %+v", seed, got, want)
		}
	}
	if quick < 100 || quick > 400 || proved < 50 {
		t.Errorf("of 500, %d were quickly found late, and %d proved", quick, proved)
	}
}
