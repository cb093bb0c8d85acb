package series

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
)

var (
	stories = flag.Uint64("stories", 42, "how many stories each property is tried on")
	all     = between(-5*second, storyLength+40*second)
)

func forStories(t *testing.T, check func(*testing.T, *drawer)) {
	forGatewaysStories(t, check)
	for seed := range *stories / 3 {
		if !t.Run(fmt.Sprint("rivals-", seed), func(t *testing.T) { check(t, drawRivals(seed)) }) {
			return
		}
	}
	for seed := range *stories {
		if !t.Run(fmt.Sprint("failures-", seed), func(t *testing.T) { check(t, drawFailures(seed)) }) {
			return
		}
	}
}

func forGatewaysStories(t *testing.T, check func(*testing.T, *drawer)) {
	t.Parallel()
	seeds := []uint64{93, 111, 426, 520, 1430} // Each once failed.
	for seed := range *stories {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		if !t.Run(fmt.Sprint(seed), func(t *testing.T) { check(t, draw(seed)) }) {
			return
		}
		if seed%2 == 0 && !t.Run(fmt.Sprint("steady-", seed), func(t *testing.T) { check(t, drawSteady(seed)) }) {
			return
		}
	}
}

func expectSame(t *testing.T, got, want told) {
	t.Helper()
	if difference := got.differs(want); difference != "" {
		t.Fatal(difference)
	}
}

func TestOrderAndRepeatsMakeNoDifference(t *testing.T) {
	forStories(t, func(t *testing.T, d *drawer) {
		mixed := slices.Clone(d.entries)
		for _, e := range d.entries {
			mixed = append(mixed, pick(d, e, e.Only(sample.KindsOf(kind)), e.Only(sample.KindsOf(kind+1))))
		}
		d.Shuffle(len(mixed), func(i, j int) { mixed[i], mixed[j] = mixed[j], mixed[i] })
		expectSame(t, tell(d.shape, Read(mixed, d.shape, all, true)), tell(d.shape, d.read(all)))
	})
}

func TestEverySampleIsServedAtItsTime(t *testing.T) {
	forGatewaysStories(t, func(t *testing.T, d *drawer) {
		span := between(-2*sample.Hour, 2*storyLength)
		served := map[Reading]bool{}
		for sensor, points := range tell(d.shape, d.read(span)).Samples {
			for i, p := range points {
				if i > 0 && p.Time <= points[i-1].Time {
					t.Fatalf("%+v follows %+v", p, points[i-1])
				}
				if p.Incarnation >= sample.Stepped && p.Quality&sample.Restated == 0 {
					// A sample with no time of its own may be a few nanoseconds later than it arrived.
					served[Reading{Time: (p.Time - p.Offset) / ms * ms, Value: p.Value, Sensor: uint16(sensor), Quality: p.Quality}] = true
				}
			}
		}
		sent := map[Reading]bool{}
		for _, e := range d.entries {
			only := e.Only(sample.KindsOf(kind))
			if e.Form == log.Batch || len(only.Data) == 0 || d.voided[e.ID] {
				continue
			}
			for r := range Readings(log.SectionBody(only.Data)) {
				if r.IsSample() {
					r.Mode, r.Gateway, r.Offset = Timed, 0, 0
					sent[r] = true
					if !served[r] {
						t.Fatalf("%+v is lost", r)
					}
				}
			}
		}
		if len(served) != len(sent) {
			t.Fatalf("%d different samples are served, and %d were sent", len(served), len(sent))
		}
	})
}

func TestBatchingMakesNoDifference(t *testing.T) {
	t.Parallel()
	for seed := range *stories {
		d := &drawer{Rand: rand.New(rand.NewPCG(seed, 1))}
		d.shape = Shape{Kind: kind, Sensors: 3, Period: 100 * ms}
		var readings []Reading
		for n := range 300 {
			r := says(sample.Time(n/3)*100*ms+d.upTo(20*ms), d.Float64())
			r.Sensor = uint16(n % 3)
			if !d.oneIn(30) {
				readings = append(readings, r)
			}
		}
		whole := story{shape: d.shape}
		whole.send(20*second, readings...)
		for from := 0; from < len(readings); {
			to := min(len(readings), from+1+d.IntN(40))
			d.send(20*second+d.upTo(10*second), readings[max(0, from-d.IntN(5)):to]...)
			from = to
		}
		span := between(0, 15*second)
		expectSame(t, tell(d.shape, d.read(span)), tell(d.shape, whole.read(span)))
	}
}

func TestPartsEqualTheWhole(t *testing.T) {
	forStories(t, func(t *testing.T, d *drawer) {
		var parts []Stretch
		for from := all.From; from < all.To; {
			to := min(all.To, from+pick(d, 1, 100*ms-from%(100*ms), second-from%second, d.upTo(5*second)+1))
			parts = append(parts, d.read(sample.Span{From: from, To: to}))
			from = to
		}
		expectSame(t, tell(d.shape, parts...), tell(d.shape, d.read(all)))
	})
}

func TestACarryStandsInForWhatCameBefore(t *testing.T) {
	forStories(t, func(t *testing.T, d *drawer) {
		if d.voided != nil {
			t.Skip("a void is late, which brings a new carry")
		}
		carried := story{shape: d.shape}
		for _, e := range d.entries {
			carried.entries = append(carried.entries, e)
			if !d.shape.OnChange || !d.oneIn(10) {
				continue
			}
			at := sample.Span{From: e.Arrived - 1, To: e.Arrived}
			carried.entries = append(carried.entries, log.Entry{
				ID: log.ID{Taker: 9, Number: e.ID.Number}, Form: log.Field, Flags: log.Carry, Arrived: e.Arrived, Span: at,
				Kinds: e.Kinds, Data: Carry(found(carried.entries, Around(d.shape, at)), d.shape, at.To),
			})
		}
		for from := all.From; from < all.To; from += 3 * second {
			span := sample.Span{From: from, To: from + 3*second}
			expectSame(t, tell(d.shape, carried.read(span)), tell(d.shape, d.read(span)))
		}
	})
}

func TestFeedEqualsRead(t *testing.T) {
	forStories(t, func(t *testing.T, d *drawer) {
		start := t0 + d.upTo(20*second)
		sofar := story{shape: d.shape}
		var feed *Feed
		for now := t0; now < all.To; now += d.upTo(400 * ms) {
			if feed == nil && now >= start {
				feed = NewFeed(d.shape, found(sofar.entries, Around(d.shape, sample.Span{From: t0, To: sample.Forever})), t0)
			}
			for len(sofar.entries) < len(d.entries) && d.entries[len(sofar.entries)].Arrived <= now {
				e := d.entries[len(sofar.entries)]
				sofar.entries = append(sofar.entries, e)
				if feed != nil && !feed.Add(&e) {
					past := sample.Span{From: max(t0, feed.Through()-4*second), To: feed.Through()}
					expectSame(t, samplesAndHoles(sofar.entries, d.shape, past), samplesAndHoles(sofar.entries[:len(sofar.entries)-1], d.shape, past))
				}
			}
			if feed == nil {
				continue
			}
			if feed.IsOutdated() {
				feed = NewFeed(d.shape, found(sofar.entries, Around(d.shape, sample.Span{From: feed.Through(), To: sample.Forever})), feed.Through())
			}
			expectRead := func(stretch Stretch, span sample.Span, heard bool) {
				if stretch.Span != span {
					t.Fatalf("it gives %v for %v", stretch.Span, span)
				}
				expectSame(t, tell(d.shape, stretch), tell(d.shape, gather(found(sofar.entries, Around(d.shape, span)), d.shape).read(span, heard)))
			}
			from, heard, goOn := feed.Through(), feed.HeardThrough(), !d.oneIn(4)
			if stretch, ok := feed.Take(now, goOn); ok {
				hasHearings := feed.HeardThrough() != heard
				if expectRead(stretch, sample.Span{From: from, To: feed.Through()}, hasHearings); hasHearings {
					expectRead(stretch, sample.Span{From: heard, To: feed.HeardThrough()}, true)
				}
			}
			heard = feed.HeardThrough()
			if stretch, ok := feed.TakeHeard(now); ok {
				expectRead(stretch, sample.Span{From: heard, To: feed.HeardThrough()}, true)
			}
			if feed.HeardThrough() < min(feed.Through()-mostAhead, now) {
				t.Fatalf("its hearings are %d behind", feed.Through()-feed.HeardThrough())
			}
			if goOn && feed.Through() < now-feed.Patience() {
				t.Fatalf("it is %d behind", now-feed.Through())
			}
		}
	})
}

func samplesAndHoles(entries []log.Entry, shape Shape, span sample.Span) told {
	out := tell(shape, Read(found(entries, Around(shape, span)), shape, span, false))
	out.Heard = make([][]sample.Time, shape.Sensors)
	return out
}

func TestNewsIsNeverTooNarrow(t *testing.T) {
	forStories(t, func(t *testing.T, d *drawer) {
		for range 25 {
			i := d.IntN(len(d.entries))
			e := d.entries[i]
			others := slices.Delete(slices.Clone(d.entries), i, i+1)[:pick(d, i, len(d.entries)-1)]
			around := Around(d.shape, e.Span)
			news, replaces := News(found(others, around), &e, d.shape)
			read := func(entries []log.Entry, span sample.Span) told { return samplesAndHoles(entries, d.shape, span) }
			with := append(slices.Clone(others), e)
			for _, same := range (sample.Spans{}).Add(news).Holes(all) {
				if e.Form == log.Batch {
					same.From = max(same.From, e.Span.From-d.shape.memory()) // It may explain a longer hole.
				}
				expectSame(t, read(with, same), read(others, same))
			}
			if replaces {
				continue
			}
			var empty sample.Spans
			for _, hole := range read(others, all).Holes {
				if !hole.Some {
					empty = empty.Add(hole.Span)
				}
			}
			for _, span := range empty.Holes(all) {
				got, want := read(with, span), read(others, span)
				got.Holes, want.Holes = nil, nil
				expectSame(t, got, want)
			}
		}
	})
}

func TestSectionsKeepEveryBit(t *testing.T) {
	t.Parallel()
	d := &drawer{Rand: rand.New(rand.NewPCG(1, 1))}
	for range 2000 {
		readings := make([]Reading, 1+d.IntN(20))
		for i := range readings {
			readings[i] = Reading{
				Time:    t0 + pick(d, 0, d.upTo(sample.Hour), -t0/2, sample.Time(d.Int32())),
				Gateway: pick(d, 0, 0, d.Uint32()), Offset: pick(d, 0, 0, -8*second), Sensor: pick(d, 0, 1, 2, uint16(d.Uint32())), Quality: pick(d, 0, 0, sample.Bad), Mode: pick(d, Timed, Timed, Replay),
				Session: pick(d, 0, 0, uint16(d.Uint32())), Status: pick(d, 0, 0, d.Uint32()),
				Value: pick(d, 0, math.Copysign(0, -1), math.NaN(), math.Inf(1), 1e300, -61.23, 60.012345, float64(d.Float32()), math.Float64frombits(d.Uint64())),
			}
		}
		got := slices.Collect(Readings(AppendReadings(nil, readings)))
		same := slices.EqualFunc(got, readings, func(a, b Reading) bool {
			sameValue := math.Float64bits(a.Value) == math.Float64bits(b.Value)
			a.Value, b.Value = 0, 0
			return sameValue && a == b
		})
		if !same {
			t.Fatalf("got %v, want %v", got, readings)
		}
	}
}

func TestOwnTimesCostLittle(t *testing.T) {
	t.Parallel()
	d := &drawer{Rand: rand.New(rand.NewPCG(1, 1))}
	size := func(rows int, own func() sample.Time) float64 {
		var readings []Reading
		for n := range 16 * rows {
			readings = append(readings, Reading{Time: t0 + sample.Time(n/16)*100*ms + own(), Sensor: uint16(n % 16), Value: float64(d.Float32())})
		}
		return float64(len(AppendReadings(nil, readings))) / float64(len(readings))
	}
	for _, rows := range []int{1, 10} {
		shared := size(rows, func() sample.Time { return 0 })
		millis := size(rows, func() sample.Time { return d.upTo(30 * ms) })
		nanos := size(rows, func() sample.Time { return sample.Time(d.Int64N(int64(30 * ms))) })
		t.Logf("%d rows: %.1f bytes a sample with shared times, %.1f with own milliseconds, %.1f with own nanoseconds", rows, shared, millis, nanos)
		if shared > 6 || millis > shared+1.2 || nanos > shared+4.2 {
			t.Error("that is too much")
		}
	}
}
