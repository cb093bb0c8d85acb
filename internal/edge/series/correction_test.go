package series

import (
	"slices"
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
	c := Correct([]log.Entry{late, carry}, []Shape{shape}, Lineages{}, kinds, dating.Terms{Settled: watchBegins + seconds(50)}, late.Arrived)
	if len(c.Copies) != 1 || c.Copies[0].Span.To != watchBegins+seconds(60) {
		t.Errorf("the copies are %+v", c.Copies)
	}
}

// A minute of 100 sensors at 10 Hz, with a step back halfway.
func BenchmarkCorrect(b *testing.B) {
	shape := Shape{Sensors: 100, Period: sample.Second / 10}
	entries := wideEntries(shape, slices.Concat(live(0, 30, 0, 0), live(10, 40, 20, 0)))
	for b.Loop() {
		if c := Correct(entries, []Shape{shape}, Lineages{}, sample.KindsOf(0), dating.Terms{}, watchBegins+sample.Minute); len(c.Copies) != 30 {
			b.Fatalf("%d copies", len(c.Copies))
		}
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*60_000), "ns/sample")
}

func BenchmarkWatchOfSteadyTraffic(b *testing.B) {
	shape := Shape{Sensors: 100, Period: sample.Second / 10}
	entries := wideEntries(shape, live(0, 60, 0, 0))
	for b.Loop() {
		w := NewFeed(shape, nil, watchBegins).Watch()
		for i := range entries {
			w.Add(&entries[i], nil, entries[i].Arrived)
			w.Check(nil, entries[i].Arrived, false)
		}
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*60_000), "ns/sample")
}

// wideEntries gives some messages to all of a kind's sensors.
func wideEntries(shape Shape, messages []sent) (entries []log.Entry) {
	for n, m := range messages {
		e := m.entry(shape)
		var readings []Reading
		for r := range readingsOf(&e, 0) {
			for sensor := range shape.Sensors {
				readings = append(readings, Reading{Time: r.Time, Sensor: uint16(sensor), Value: float64(n)})
			}
		}
		e.ID.Number, e.Data = uint64(n+1), log.AppendSection(nil, 0, AppendReadings(nil, readings))
		entries = append(entries, e)
	}
	return entries
}
