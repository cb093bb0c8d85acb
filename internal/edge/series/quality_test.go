package series

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/edge/lastvalue"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
)

// drawFailures returns a story of switches that fail and return, mostly with the time of their last change, and are polled too.
func drawFailures(seed uint64) *drawer {
	d := &drawer{Rand: rand.New(rand.NewPCG(seed, 3))}
	d.shape = Shape{Kind: kind, Sensors: 1 + d.IntN(2), Period: second, OnChange: true}
	outage := sample.Span{From: d.upTo(storyLength)}
	outage.To = outage.From + pick(d, 0, d.upTo(30*second))
	for sensor := range uint16(d.shape.Sensors) {
		value := Reading{Time: t0 - pick(d, 0, sample.Hour), Sensor: sensor, Gateway: 1, Traits: pick(d, 0, lastvalue.Subscribed)}
		r, arrived := value, sample.Time(0)
		for t := sample.Time(0); t < storyLength; t += ms + d.upTo(pick(d, second, 8*second)) {
			switch d.IntN(6) {
			case 0:
				value.Time, value.Value = t0+t, value.Value+1
				r = value
			case 1, 2:
				r = value
			case 3:
				r.Quality = pick(d, sample.Bad, sample.Uncertain)
			case 4:
				r.Quality, r.Time = sample.Bad, pick(d, r.Time, r.Time, t0+t)
			}
			sent := r
			if arrived = max(arrived+1, t+d.upTo(100*ms)); outage.Has(t) {
				if arrived = max(arrived, outage.To); arrived-t > 2*second && (r.Traits != 0 || !d.oneIn(5)) { // A subscription has a heartbeat.
					sent.SetSent(t0 + t - r.Time)
				}
			}
			d.send(arrived, sent)
		}
	}
	slices.SortStableFunc(d.entries, func(a, b log.Entry) int { return int(a.Arrived - b.Arrived) })
	return d
}

func TestACarryOfASensorThatFlapsStaysSmall(t *testing.T) {
	s := story{shape: switches}
	for i := range sample.Time(1000) {
		s.send(i*second, Reading{Time: t0, Value: 1, Quality: sample.Quality(i%2) * sample.Bad})
	}
	feed := NewFeed(s.shape, s.entries, t0+1000*second)
	feed.Take(t0+1100*second, true)
	if carry, kept := Carry(s.entries, s.shape, t0+1010*second), feed.group.sensors[0].kept; len(carry) > 500 || len(kept) > 5 {
		t.Errorf("the carry has %d bytes, and the feed keeps %d samples", len(carry), len(kept))
	}
}
