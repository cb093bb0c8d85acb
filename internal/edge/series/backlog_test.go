package series

import (
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/edge/dating"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
)

// upload is a backlog of some length that arrives in the second before t0, in entries of 10 s. Its clock is off by some time.
func upload(shape Shape, length, off sample.Time) (entries []log.Entry) {
	for from := t0 - length - second; from < t0-second; from += 10 * second {
		span := sample.Span{From: from + off, To: from + off + 10*second}
		var readings []Reading
		for at := span.From + shape.Period; at <= span.To; at += shape.Period {
			for sensor := range shape.Sensors {
				readings = append(readings, Reading{Time: at, Sensor: uint16(sensor), Value: float64(len(readings)) / 7})
			}
		}
		entries = append(entries, log.Entry{
			ID: log.ID{Taker: 1, Number: uint64(len(entries) + 1)}, Form: log.Field, Arrived: t0 - second + sample.Time(len(entries))*ms,
			Kinds: sample.KindsOf(shape.Kind), Span: span, Data: log.AppendSection(nil, shape.Kind, AppendReadings(nil, readings)),
		})
	}
	return entries
}

func TestAFeedKeepsLittleOfABacklogButHearsAllOfIt(t *testing.T) {
	shape := Shape{Sensors: 10, Period: second / 10}
	for name, every := range map[string]uint64{"one gap": 358, "many gaps": 2} {
		t.Run(name, func(t *testing.T) {
			entries := slices.DeleteFunc(upload(shape, sample.Hour, 0), func(e log.Entry) bool { return e.ID.Number%every == 0 })
			f := NewFeed(shape, entries, t0-2*second)
			if kept := len(f.group.sensors[0].kept); kept > 8000 {
				t.Errorf("it keeps %d samples of each sensor", kept)
			}
			got, _ := f.Take(t0+40*second, true)
			expectSame(t, tell(shape, got), tell(shape, readAny(entries, shape, got.Span, true)))
			expect(t, len(pointsOf(got.Heard, 0)) >= len(entries), true)
		})
	}
}

func TestALookUnpacksALargeBacklogInParts(t *testing.T) {
	shape := Shape{Sensors: 70, Period: second / 10}
	entries := upload(shape, sample.Hour, 30*second)
	c := Correct(entries, []Shape{shape}, Lineages{}, sample.KindsOf(0), dating.Terms{}, t0)
	expect(t, len(c.Copies), len(entries))
	offsets, bytes := map[sample.Time]int{}, 0
	for i := range c.Copies {
		bytes += len(entries[i].Data)
		for r := range readingsOf(&c.Copies[i], 0) {
			offsets[r.Offset]++
		}
	}
	if len(offsets) != 1 || offsets[0] != 0 || bytes < 2*mostDated {
		t.Errorf("%d bytes have the offsets %v", bytes, offsets)
	}
}

// The gateway is live on one connection, and the farm never gets to the backlog on its other one.
func TestAFeedThatWaitsHoldsOnlyMinutesOfSamples(t *testing.T) {
	shape := Shape{Kind: kind, Sensors: 1, Period: second / 10}
	s := &story{shape: shape}
	for at := sample.Time(0); at < 20*sample.Minute; at += 10 * second {
		s.batch(at+10*second, between(at, at+10*second), 1, "")
	}
	entries := s.entries
	f := NewFeed(shape, nil, entries[0].Span.From)
	f.WaitFor(entries[0].Span.To)
	for _, e := range slices.Delete(entries, 1, 3) {
		f.Add(&e)
		if f.Take(e.Arrived, true); e.Span.To-f.Through() > 3*sample.Minute {
			t.Fatalf("it holds %.0f s", (e.Span.To - f.Through()).Seconds())
		}
	}
}

func TestAFeedThatWaitsKeepsLittleOfABacklogBehindIt(t *testing.T) {
	shape := Shape{Sensors: 10, Period: second / 10}
	entries := upload(shape, 10*sample.Minute, 0)
	f := NewFeed(shape, nil, t0-5*second)
	for _, e := range entries[:len(entries)-1] {
		f.WaitFor(e.Span.From)
		f.Add(&e)
		f.Take(e.Arrived, true)
	}
	kept := len(f.steady.cells)
	for _, s := range f.group.sensors {
		kept += len(s.kept)
	}
	if kept > 3000 {
		t.Errorf("it keeps %d samples", kept)
	}
	f.Add(&entries[len(entries)-1])
	got, _ := f.Take(t0, true)
	expect(t, got.Span.To >= t0-second, true)
	expectSame(t, tell(shape, got), tell(shape, readAny(entries, shape, got.Span, false)))
}

func TestAFeedUnpacksNoLiveSamplesBesideABacklog(t *testing.T) {
	s := story{shape: Shape{Kind: kind, Sensors: 3, Period: 100 * ms}}
	one := func(sample.Time) float64 { return 1 }
	f := NewFeed(s.shape, nil, t0)
	f.Take(t0+200*second, true)
	for row := sample.Time(2000); row < 2300; row++ {
		now := row*100*ms + 50*ms
		s.sendRows(now, row, row+1, one)
		s.sendRows(now+ms, 5*(row-2000), 5*(row-1999), one)
		f.Add(&s.entries[len(s.entries)-2])
		f.Add(&s.entries[len(s.entries)-1])
		if got, ok := f.Take(t0+now+2*ms, true); ok {
			expectSame(t, tell(s.shape, got), tell(s.shape, readAny(s.entries, s.shape, got.Span, true)))
		}
	}
	if unpacked := f.group.sensors[0].newest(); unpacked > t0+205*second || f.Through() < t0+229*second {
		t.Errorf("it has unpacked samples up to %v, and come to %v", unpacked-t0, f.Through()-t0)
	}
}
