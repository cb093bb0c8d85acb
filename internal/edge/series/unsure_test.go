package series

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/edge/lastvalue"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// drawDoubts makes up a gateway that pauses, repeats itself, and comes and goes with wills or else has a subscription.
func drawDoubts(seed uint64) *drawer {
	const gateway, source = 7, 5
	d := &drawer{Rand: rand.New(rand.NewPCG(seed, 2)), story: story{shape: switches}}
	slow, isSubscribed := pick(d, 0, 0, 500*ms, 12*second), d.oneIn(3)
	if d.oneIn(2) {
		d.send(0, Reading{Time: t0, Gateway: gateway, Mode: Follow})
		for t := sample.Time(0); t < all.To-t0; t += second + pick(d, 0, 0, 0, 0, 0, 0, d.upTo(8*second)) {
			d.live(t+second+d.upTo(200*ms), between(t, t+second), gateway)
		}
	}
	type link struct {
		taker  uint64
		client uint32
		since  sample.Time
	}
	var open []link
	last := Reading{Time: t0 - slow, Gateway: gateway}
	if isSubscribed {
		last.Source, last.Traits = source, lastvalue.Subscribed
	}
	for t := 10 * ms; t < storyLength; t += 10*ms + pick(d, d.upTo(second), d.upTo(8*second)) {
		if d.oneIn(2) {
			last.Time, last.Value = t0+t-slow-pick(d, 0, 0, 0, 5*second), float64(d.IntN(3))
		}
		report, step := last, d.IntN(4)
		if t0+t-report.Time > records.OnTime && d.oneIn(2) {
			report.Traits |= lastvalue.Current
		}
		switch {
		case isSubscribed:
			d.send(t, report)
			word := SignOfLife(report.origin(), lastvalue.Subscribed, between(t-1, t))
			d.add(t, log.Entry{Form: log.Field, Span: between(t-1, t), Data: log.AppendSection(nil, kind, AppendReadings(nil, []Reading{word}))})
		case step == 0:
			l := link{uint64(10 + t), pick(d, uint32(1), 1, 2), t}
			d.send(t, report, Reading{Time: t0 + t + 1, Gateway: gateway, Source: l.client, Mode: Affirm}).ID.Taker = l.taker
			open = append(open, l)
		case step == 1 && len(open) > 0:
			i := d.IntN(len(open))
			end := Reading{Time: t0 + t, Value: float64((t - 1 - open[i].since) / ms), Gateway: gateway, Mode: Doubt}
			will := Reading{Time: t0 + t + 1, Value: 9, Gateway: gateway, Source: open[i].client, Traits: lastvalue.Will, Mode: Untimed}
			d.send(t, end, will).ID.Taker = open[i].taker
			open = slices.Delete(open, i, i+1)
		default:
			d.send(t, report)
		}
	}
	slices.SortStableFunc(d.entries, func(a, b log.Entry) int { return int(a.Arrived - b.Arrived) })
	return d
}

func forDoubts(t *testing.T, check func(*testing.T, *drawer)) {
	t.Parallel()
	for seed := range 3 * *stories {
		if !t.Run(fmt.Sprint(seed), func(t *testing.T) { check(t, drawDoubts(seed)) }) {
			return
		}
	}
}

// foundWithSigns picks what a source stage would read for a span.
func foundWithSigns(entries []log.Entry, span sample.Span) []log.Entry {
	around := Around(switches, span)
	had := found(entries, around)
	from, _ := SignsFrom(had, kind, around.From)
	for _, e := range entries {
		if e.Flags == 0 && !e.Span.Clip(sample.Span{From: from, To: around.From}).Empty() {
			had = append(had, e)
		}
	}
	return had
}

func expectSameValues(t *testing.T, got, want Stretch) {
	t.Helper()
	unsure := func(s Stretch) records.Caveats {
		return slices.DeleteFunc(slices.Clone(s.Caveats), func(c records.Caveat) bool { return c.Unsure == "" }).Joined()
	}
	expectSame(t, tell(switches, got), tell(switches, want))
	if difference := firstDifference(unsure(got), unsure(want)); difference != "" {
		t.Fatal(difference)
	}
}

func TestCarriesKeepWhatIsUnsure(t *testing.T) {
	forDoubts(t, func(t *testing.T, d *drawer) {
		var carried []log.Entry
		for _, e := range d.entries {
			if carried = append(carried, e); !d.oneIn(8) {
				continue
			}
			at := sample.Span{From: e.Arrived - second - 1, To: e.Arrived - second}
			carried = append(carried, log.Entry{
				ID: log.ID{Taker: 9, Number: e.ID.Number}, Form: log.Field, Flags: log.Carry, Arrived: e.Arrived, Span: at,
				Kinds: e.Kinds, Data: Carry(foundWithSigns(carried, at), switches, at.To),
			})
		}
		for from := t0; from < all.To; from += 3 * second {
			span := sample.Span{From: from, To: from + 3*second}
			mixed := foundWithSigns(carried, span)
			d.Shuffle(len(mixed), func(i, j int) { mixed[i], mixed[j] = mixed[j], mixed[i] })
			expectSameValues(t, Read(mixed, switches, span, false), Read(d.entries, switches, span, false))
		}
	})
}

func TestAFeedKeepsWhatIsUnsure(t *testing.T) {
	forDoubts(t, func(t *testing.T, d *drawer) {
		feed, arrived := NewFeed(switches, nil, t0), 0
		for now := t0; now < all.To; now += d.upTo(800 * ms) {
			for ; arrived < len(d.entries) && d.entries[arrived].Arrived <= now; arrived++ {
				feed.Add(&d.entries[arrived])
			}
			if stretch, ok := feed.Take(now, true); ok {
				expectSameValues(t, stretch, Read(d.entries[:arrived], switches, stretch.Span, true))
			}
		}
	})
}

func TestACarryLeavesOutOldSourcesThatHaveNoValue(t *testing.T) {
	s, change := story{shape: switches}, Reading{Time: t0, Gateway: 7, Source: 1}
	s.send(0, change, Reading{Time: t0, Gateway: 7, Source: 1, Mode: Follow})
	want := len(Carry(s.entries, s.shape, t0+second))
	s.send(0, Reading{Time: t0, Gateway: 7, Source: 2, Mode: Follow})
	expect(t, len(Carry(s.entries, s.shape, t0+sample.Hour)), want)
}
