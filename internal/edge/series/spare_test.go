package series

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/edge/lastvalue"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
)

// sampled adds what one session has read, as pairs of a millisecond and a value.
func (s *story) sampled(session uint16, pairs ...int) {
	for pair := range slices.Chunk(pairs, 2) {
		r := says(sample.Time(pair[0])*ms, float64(pair[1]))
		r.Session = session
		s.send(r.Time-t0+sample.Time(session)*100*ms, r)
	}
}

func TestAChangeThatTwoEdgesSampledIsServedOnce(t *testing.T) {
	s := story{shape: Shape{Kind: kind, Sensors: 1, Period: 20 * ms, OnChange: true}}
	s.sampled(1, 100, 1, 215, 2, 300, 9, 320, 2, 400, 3)
	s.sampled(2, 115, 1, 200, 2)
	s.sampled(3, 900, 3)
	got := s.read(between(100*ms, 950*ms))
	expect(t, describe(got), "115ms=1 200ms=2 300ms=9 320ms=2 400ms=3 open(100ms,114.999999ms]")
	expect(t, got.Emptied.Covers(between(215*ms-1, 215*ms)), true)
}

func TestAValueAfterALossIsNoEcho(t *testing.T) {
	s := story{shape: Shape{Kind: kind, Sensors: 1, Period: 20 * ms, OnChange: true}}
	s.sampled(1, 100, 1)
	s.send(300*ms, notice(300*ms, Lost))
	s.sampled(2, 500, 1)
	expect(t, describe(s.read(between(500*ms-1, second))), "500ms=1 1s=1r")
}

func TestAPeriodicValueThatTwoEdgesSampledIsServedOnce(t *testing.T) {
	s := story{shape: tenHertz}
	s.sampled(1, 40, 0, 140, 1, 240, 9, 340, 3, 440, 3)
	s.sampled(2, 100, 1, 200, 2, 300, 3, 400, 3)
	expect(t, describe(s.read(between(40*ms-1, 440*ms))), "40ms=0 100ms=1 200ms=2 240ms=9 300ms=3 400ms=3 440ms=3")
}

func TestSamplesThatTwoEdgesShareAreAllServed(t *testing.T) {
	s := story{shape: tenHertz}
	s.sampled(1, 150, 7)
	s.sampled(2, 100, 7, 150, 7, 200, 7)
	expect(t, describe(s.read(between(100*ms-1, 200*ms))), "100ms=7 150ms=7 200ms=7")
}

// drawRivals has three edges read one turbine, each for some of the time.
func drawRivals(seed uint64) *drawer {
	d := &drawer{Rand: rand.New(rand.NewPCG(seed, 3))}
	d.shape = Shape{Kind: kind, Sensors: 1, Period: pick(d, 200*ms, second), OnChange: d.oneIn(2)}
	lasts := pick[sample.Time](d, 1, 3, 7) * d.shape.Period
	for session := range uint16(3) {
		last := -1.0
		for t := pick(d, 0, d.upTo(second)); t < storyLength; t += d.shape.Period {
			if d.oneIn(20) {
				t, last = t+d.upTo(5*second), -1
			}
			r := says(t, float64(t/lasts%3))
			if r.Session = session + 1; d.shape.OnChange {
				r.Traits = lastvalue.Replayed
			}
			if !d.shape.OnChange || r.Value != last {
				d.send(t+d.delay(), r)
			}
			last = r.Value
		}
	}
	slices.SortStableFunc(d.entries, func(a, b log.Entry) int { return int(a.Arrived - b.Arrived) })
	return d
}

// Each poll that a standby makes up for would otherwise be sifted, at the cost of reading seconds of them.
func TestAnotherEdgesPollIsLateOnlyBehindTheFrontierAndNeedsNoSifting(t *testing.T) {
	s := &story{shape: tenHertz}
	feed := NewFeed(s.shape, nil, t0)
	poll := func(slot, arrived sample.Time, session uint16) (isBehind bool) {
		return feed.Add(s.send(arrived, Reading{Time: t0 + slot*100*ms, Value: 1, Mode: Polled, Session: session}))
	}
	for slot := sample.Time(1); slot < 100; slot++ {
		now := slot*100*ms + 5*ms
		if slot%20 != 0 {
			poll(slot, now, 1)
		}
		switch slot {
		case 23, 43:
			if poll(slot-3, now, 2) {
				t.Errorf("the frontier has waited for poll %d, which counts as late", slot-3)
			}
		case 70:
			before := slices.Clone(s.entries)
			if !poll(60, now, 2) || feed.Confined().Empty() {
				t.Fatalf("a late poll is confined to %v", feed.Confined())
			}
			for _, same := range (sample.Spans{feed.Confined()}).Holes(between(0, now)) {
				expectSame(t, samplesAndHoles(s.entries, s.shape, same), samplesAndHoles(before, s.shape, same))
			}
		}
		feed.Take(t0+now, true)
	}
}
