package series

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
)

var oneSensor = Shape{Sensors: 1, Period: 100 * sample.Millisecond}

func tenth(i int) sample.Time { return watchBegins + sample.Time(i)*oneSensor.Period }

// tenths is an entry of one sensor, from one of its samples up to another.
func tenths(id log.ID, from, to int, value func(int) float64) *log.Entry {
	var readings []Reading
	for i := from; i < to; i++ {
		readings = append(readings, Reading{Time: tenth(i), Value: value(i)})
	}
	return &log.Entry{
		ID: id, Form: log.Field, Kinds: sample.KindsOf(0), Span: sample.Span{From: tenth(from) - 1, To: tenth(to - 1)}, Arrived: tenth(to),
		Data: log.AppendSection(nil, 0, AppendReadings(nil, readings)),
	}
}

func lively(i int) float64 { return float64(i) }

func TestOnlyRepeatsOfValuesThatChangeAreResends(t *testing.T) {
	first, second := log.ID{Taker: 1, Number: 1}, log.ID{Taker: 2, Number: 1}
	level := func(int) float64 { return 1 }
	rest := tenths(second, 30, 35, lively)
	for name, c := range map[string]struct {
		had, again, want *log.Entry
		isWhole          bool
	}{
		"a resend, cut otherwise":  {had: tenths(first, 0, 30, lively), again: tenths(second, 5, 20, lively)},
		"a resend, with some news": {had: tenths(first, 0, 30, lively), again: tenths(second, 15, 35, lively), want: rest},
		"a steady sensor":          {had: tenths(first, 0, 30, level), again: tenths(second, 5, 20, level), isWhole: true},
		"too few to tell":          {had: tenths(first, 0, 30, lively), again: tenths(second, 26, 35, lively), isWhole: true},
		"one new value":            {had: tenths(first, 0, 30, lively), again: tenths(second, 5, 20, func(i int) float64 { return float64(min(i, 18)) }), isWhole: true},
	} {
		if c.isWhole {
			c.want = c.again
		}
		if got := new(Sifted).WithoutResends(c.again, []Logged{{Entry: c.had}}, []Shape{oneSensor}, 0); !reflect.DeepEqual(got, c.want) {
			t.Errorf("%s: got %+v, want %+v", name, got, c.want)
		}
	}
}

func TestAValueThatReturnsWithinARoundedTimeIsNoResend(t *testing.T) {
	message := func(number uint64) *log.Entry {
		var readings []Reading
		for i := range 20 {
			readings = append(readings, Reading{Time: tenth(10 * i), Value: lively(i)})
		}
		e := tenths(log.ID{Taker: 1, Number: number}, 0, 191, lively)
		e.Data = log.AppendSection(nil, 0, AppendReadings(nil, readings))
		return e
	}
	if again := message(2); new(Sifted).WithoutResends(again, []Logged{{Entry: message(1)}}, []Shape{oneSensor}, 0) != again {
		t.Error("it is taken for one")
	}
}

// One edge was cut off with 5 s of a gateway's messages, and delivers them while the gateway resends them to another.
func TestTwoEdgesCopiesInAnyOrderPutNoClockInDoubt(t *testing.T) {
	for seed := range uint64(100) {
		dice := rand.New(rand.NewPCG(seed, 2))
		var came []*log.Entry
		for i := range 100 {
			came = append(came, tenths(log.ID{Taker: 1, Number: uint64(i)}, i, i+1, lively))
		}
		next, ends, lengths := []int{100, 90 + dice.IntN(9)}, []int{150, 160}, []int{3, 5}
		for next[0] < ends[0] || next[1] < ends[1] {
			if edge := dice.IntN(2); next[edge] < ends[edge] {
				e := tenths(log.ID{Taker: uint64(1 + edge), Number: uint64(len(came))}, next[edge], next[edge]+lengths[edge], lively)
				e.Arrived, next[edge] = tenth(163)+sample.Time(len(came)), next[edge]+lengths[edge]
				came = append(came, e)
			}
		}
		w := NewFeed(oneSensor, nil, watchBegins).NewWatch()
		var times []sample.Time
		for _, e := range FirstCopies(came, oneSensor) {
			if w.Add(e, nil, e.Arrived); w.Until != 0 {
				t.Fatalf("seed %d: its wait is %+v", seed, w.Wait)
			}
			for r := range readingsOf(e, 0) {
				times = append(times, r.Time)
			}
		}
		if len(times) != slices.Max(next) || !slices.IsSorted(times) || len(slices.Compact(times)) != slices.Max(next) {
			t.Errorf("seed %d: %d samples are left of %d", seed, len(times), slices.Max(next))
		}
	}
}

// Sensors are drawn that keep to their declared pace or a slower one, and lose samples. One message is added last.
func TestAnEntryChangesNothingBeforeItsReach(t *testing.T) {
	beyondItself := 0
	for seed := range uint64(500) {
		dice := rand.New(rand.NewPCG(seed, 3))
		var entries []log.Entry
		for i, pace := 0, 1+dice.IntN(2)*dice.IntN(25); i < 400; i += pace + dice.IntN(2)*dice.IntN(pace) + dice.IntN(20)/19*dice.IntN(60) {
			entries = append(entries, *tenths(log.ID{Taker: 1, Number: uint64(i + 1)}, i, i+1, lively))
		}
		last := dice.IntN(len(entries))
		e := entries[last]
		changed, _ := News(slices.Delete(entries, last, last+1), &e, oneSensor)
		if reach := Reach(oneSensor, &e); changed.Clip(reach) != changed {
			t.Errorf("seed %d: it changes %v, beyond %v", seed, changed, reach)
		}
		if changed.From < e.Span.From-sample.Second {
			beyondItself++
		}
	}
	if beyondItself < 10 {
		t.Errorf("only %d changed much before themselves", beyondItself)
	}
}

// BenchmarkSiftingAResend has ten seconds of 40 fast sensors, which have come three times before, cut in other places each time.
func BenchmarkSiftingAResend(b *testing.B) {
	shape := Shape{Kind: oneSensor.Kind, Sensors: 40, Period: 10 * sample.Millisecond}
	message := func(from, to sample.Time) *log.Entry {
		var readings []Reading
		for sensor := range uint16(shape.Sensors) {
			for t := from + shape.Period; t <= to; t += shape.Period {
				readings = append(readings, Reading{Sensor: sensor, Time: t, Value: float64(t)})
			}
		}
		return &log.Entry{Form: log.Field, Span: sample.Span{From: from, To: to}, Kinds: sample.KindsOf(shape.Kind), Data: log.AppendSection(nil, shape.Kind, AppendReadings(nil, readings))}
	}
	var others []Logged
	for _, length := range []sample.Time{100 * sample.Millisecond, 500 * sample.Millisecond, 2 * sample.Second} {
		for from := sample.Time(0); from < 10*sample.Second; from += length {
			others = append(others, Logged{message(from, from+length), log.Stamp(len(others) + 1)})
		}
	}
	for again := message(0, 10*sample.Second); b.Loop(); {
		if new(Sifted).WithoutResends(again, others, []Shape{shape}, 0) != nil {
			b.Fatal("it is taken for news")
		}
	}
}
