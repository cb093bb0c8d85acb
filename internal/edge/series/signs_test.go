package series

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/edge/lastvalue"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// drawPaces makes up three gateways, each at its own pace and with its own pauses. Any of them may report any switch, or repeat another's report.
func drawPaces(seed uint64) *drawer {
	d := &drawer{Rand: rand.New(rand.NewPCG(seed, 11)), story: story{shape: Shape{Kind: kind, Sensors: 2, Period: second, OnChange: true}}}
	var reports []Reading
	for gateway := uint32(1); gateway <= 5; gateway += 2 {
		every, late, source := pick(d, 500*ms, second, 4*second), pick(d, 0, 0, second, 6*second, -1500*ms), pick[uint32](d, 0, 0, 8)
		d.send(0, Reading{Time: t0, Gateway: gateway, Mode: Follow})
		d.send(0, Reading{Time: t0, Gateway: gateway, Source: source, Mode: Follow})
		seldom, vouchedFor, next := pick(d, 5*second, 30*second, sample.Forever), uint16(d.IntN(2)), Affirm
		for t := 2 * second; t < storyLength; t += every {
			if d.upTo(30*second) < every {
				t += d.upTo(6 * second)
			}
			arrived := t + every + late + d.upTo(20*ms)
			if d.upTo(20*second) < every {
				arrived += d.upTo(8 * second)
			}
			if d.upTo(seldom) < every {
				r := Reading{Time: t0 + t + ms, Sensor: uint16(d.IntN(2)), Value: float64(d.IntN(2))}
				if earlier := slices.DeleteFunc(slices.Clone(reports), func(o Reading) bool { return o.Time > r.Time }); len(earlier) > 0 && d.oneIn(2) {
					r = earlier[len(earlier)-1]
				}
				r.Gateway, r.Source, r.Traits = gateway, source, pick(d, 0, 0, lastvalue.Current, lastvalue.Replayed)
				reports = append(reports, r)
				d.send(arrived, r)
			}
			if d.upTo(sample.Minute) < every {
				d.send(arrived, Reading{Time: t0 + t, Sensor: vouchedFor, Gateway: gateway, Mode: next})
				next = Affirm + Doubt - next
			}
			span := between(t, t+every)
			sign := SignOfLife(lastvalue.Origin{Gateway: gateway, Source: source}, 0, span)
			d.add(arrived, log.Entry{Form: log.Field, Span: span, Data: log.AppendSection(nil, kind, AppendReadings(nil, []Reading{sign}))})
		}
	}
	slices.SortStableFunc(d.entries, func(a, b log.Entry) int { return int(a.Arrived - b.Arrived) })
	return d
}

func TestSignsThatAFeedCallsIdleChangeNothingThatItHasGiven(t *testing.T) {
	idle := 0
	for seed := range *stories {
		d := drawPaces(seed)
		feed := NewFeed(d.shape, nil, t0)
		for i := range d.entries {
			e := &d.entries[i]
			feed.Take(e.Arrived, true)
			feed.TakeHeard(e.Arrived)
			if feed.Add(e); !feed.IsIdle(e, t0) || signsReach(e) > feed.Through() || !feed.HeardBehind(e).Empty() {
				continue
			}
			idle++
			given, heard := sample.Span{From: t0, To: feed.Through()}, sample.Span{From: t0, To: feed.HeardThrough()}
			read := func(entries []log.Entry) (told, records.Caveats) {
				g := gather(entries, d.shape)
				stretch := g.read(given, false)
				all := tell(d.shape, stretch)
				all.Heard = tell(d.shape, g.read(heard, true)).Heard
				return all, stretch.Caveats
			}
			before, unsureBefore := read(d.entries[:i])
			after, unsureAfter := read(d.entries[:i+1])
			if change := cmp.Or(before.differs(after), firstDifference(unsureBefore, unsureAfter)); change != "" {
				t.Fatalf("story %d: signs of %v, behind %v, changed %s", seed, since(e.Span.To), since(feed.Through()), change)
			}
		}
	}
	if idle == 0 {
		t.Error("no signs were idle")
	}
}
