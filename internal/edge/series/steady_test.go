package series

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
)

// drawSteady returns a story of a gateway that sends all its sensors together, and has few faults.
func drawSteady(seed uint64) *drawer {
	d := &drawer{Rand: rand.New(rand.NewPCG(seed, 2))}
	d.shape = Shape{Kind: kind, Sensors: 1 + d.IntN(3), Period: pick(d, 100*ms, 100*ms, second)}
	step := pick(d, d.shape.Period, d.shape.Period, d.shape.Period/2, d.shape.Period*7/5)
	flush, jitter, phase, lag := pick(d, 0, 300*ms, 5*second), pick(d, ms, step/10), pick(d, 0, 7*ms), pick(d, 0, 0, 400*ms)
	worst := pick(d, 0, sample.Bad)
	var message []Reading
	var flushed, skew, offset sample.Time
	for t := sample.Time(0); t < storyLength; t += step {
		switch d.IntN(400) {
		case 0:
			t += pick(d, step, 3*second)
		case 1:
			skew -= pick(d, step, 2030*ms)
		case 2:
			offset += ms
		}
		for sensor := range d.shape.Sensors {
			r := says(t+skew-sample.Time(sensor)*phase-d.upTo(jitter), float64(d.IntN(3)))
			r.Sensor, r.Offset, r.Quality = uint16(sensor), offset, pick(d, 0, 0, worst)
			if !d.oneIn(500) {
				message = append(message, r)
			}
		}
		if t-flushed < flush || len(message) == 0 {
			continue
		}
		arrived := t + lag + d.upTo(20*ms)
		if d.oneIn(100) {
			d.send(arrived+d.upTo(12*second), message...)
		}
		if !d.oneIn(150) {
			d.send(arrived, message...)
		}
		message, flushed = nil, t
	}
	slices.SortStableFunc(d.entries, func(a, b log.Entry) int { return int(a.Arrived - b.Arrived) })
	return d
}

func TestAChainGivesWhatAGroupWould(t *testing.T) {
	t.Parallel()
	var tried, chained int
	for seed := range *stories {
		d := drawSteady(seed)
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			for range 100 {
				from := d.upTo(storyLength)
				span, heard := between(from, from+1+d.upTo(pick(d, 200*ms, 8*second, 40*second))), d.oneIn(2)
				had := found(d.entries, Around(d.shape, span))
				tried++
				if isFlat(had, d.shape, span) {
					chained++
				}
				expectSame(t, tell(d.shape, Read(had, d.shape, span, heard)), tell(d.shape, readAny(had, d.shape, span, heard)))
			}
		})
	}
	if chained < tried/4 {
		t.Errorf("only %d of %d spans had a chain", chained, tried)
	}
}

func TestAnEntryChangesNothingOutsideWhereItIsConfined(t *testing.T) {
	forStories(t, func(t *testing.T, d *drawer) {
		feed := NewFeed(d.shape, nil, t0)
		for i := range d.entries {
			feed.Add(&d.entries[i])
			feed.Take(d.entries[i].Arrived, true)
			if feed.Confined().Empty() || !d.oneIn(1+len(d.entries)/30) {
				continue
			}
			for _, same := range (sample.Spans{feed.Confined()}).Holes(all) {
				expectSame(t, samplesAndHoles(d.entries[:i+1], d.shape, same), samplesAndHoles(d.entries[:i], d.shape, same))
			}
		}
	})
}
