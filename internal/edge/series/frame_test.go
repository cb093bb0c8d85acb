package series

import (
	"fmt"
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
)

// It has no late entry, so each stretch must be what the general path reads from the entries so far.
func TestAFeedsFramesAreWhatAGroupWouldGive(t *testing.T) {
	frames := 0
	for seed := range uint64(40) {
		d := drawSteady(seed)
		d.entries, d.shape.Sensors, d.shape.Period = nil, 1+d.IntN(5), 100*ms
		rows, phase, jitter, offset := pick(d, 1, 2, 15), pick(d, 0, 7*ms), pick(d, ms, 9*ms), pick(d, 0, 0, sample.Hour)
		feed := NewFeed(d.shape, nil, t0)
		for at := sample.Time(0); at < 10*second; {
			var message []Reading
			for range rows {
				for sensor := range d.shape.Sensors {
					r := says(at-sample.Time(sensor)*phase-d.upTo(jitter)-offset, float64(d.IntN(100))/10)
					r.Sensor, r.Offset = uint16(sensor), offset
					message = append(message, r)
				}
				at += d.shape.Period
			}
			feed.Add(d.send(at-d.shape.Period, message...))
			got, ok := feed.Take(t0+at-d.shape.Period, false)
			if _, isFrame := new(sample.Frame).Parse(got.Runs); isFrame {
				frames++
			}
			if ok {
				t.Run(fmt.Sprint(seed), func(t *testing.T) {
					expectSame(t, tell(d.shape, got), tell(d.shape, readAny(d.entries, d.shape, got.Span, true)))
				})
			}
		}
	}
	if frames < 500 {
		t.Errorf("only %d stretches were frames", frames)
	}
}

func TestValuesStayWideOnceOneIs(t *testing.T) {
	s := &story{shape: Shape{Kind: kind, Sensors: 1, Period: 100 * ms}}
	feed := NewFeed(s.shape, nil, t0)
	for i, value := range []float64{1, 1.1, 1.5} {
		at := sample.Time(i) * 100 * ms
		feed.Add(s.send(at, says(at, value)))
		stretch, _ := feed.Take(t0+at, false)
		expect(t, len(stretch.Runs), min(i, 1)*(sample.HeaderSize+8))
	}
}

func TestAnIdleFeedGivesNothing(t *testing.T) {
	forStories(t, func(t *testing.T, d *drawer) {
		feed := NewFeed(d.shape, nil, t0)
		for i := range d.entries {
			feed.Add(&d.entries[i])
			for more := true; more; {
				_, more = feed.Take(d.entries[i].Arrived, false)
			}
			if until := feed.IdleUntil(); until != 0 {
				if stretch, ok := feed.Take(until, true); ok {
					t.Fatalf("after entry %d, it gives %v", i, stretch.Span)
				}
			}
		}
	})
}
