package series

import (
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
)

func TestNoProofReachesBackToTimesThatWereShownTwice(t *testing.T) {
	s := story{shape: Shape{Kind: kind, Sensors: 1, Period: 100 * ms}}
	send := func(arrived, from, to sample.Time, value float64) {
		var readings []Reading
		for at := from; at <= to; at += s.shape.Period {
			readings = append(readings, says(at, value))
		}
		s.send(arrived, readings...)
	}
	send(19*second, second, 5*second, 1)
	send(19*second+ms, 4*second+50*ms, 5*second, 2)
	send(19*second+2*ms, 5*second+100*ms, 20*second, 3)
	proved := 0
	for from := 5 * second; from < 8*second; from += 50 * ms {
		span := between(from, 19*second)
		got := Read(s.entries, s.shape, span, false).Caveats
		if want := gather(s.entries, s.shape).timings(span); !slices.Equal(got, want) {
			t.Errorf("%v has the caveats %v, want %v", span, got, want)
		}
		if got == nil {
			proved++
		}
	}
	if proved == 0 {
		t.Error("none was proved")
	}
}

// BenchmarkReadingABacklogThatHasCaughtUp is what a review fetches: a minute that came at ten times its pace, and the live samples after it.
func BenchmarkReadingABacklogThatHasCaughtUp(b *testing.B) {
	const back, length, message = sample.Minute, 80 * second, 500 * ms
	s := story{shape: Shape{Kind: kind, Sensors: 20, Period: 20 * ms}}
	for from := sample.Time(0); from < length; from += message {
		var readings []Reading
		for sensor := range s.shape.Sensors {
			for t := from + s.shape.Period; t <= from+message; t += s.shape.Period {
				readings = append(readings, Reading{Sensor: uint16(sensor), Time: t0 + t - sample.Time(sensor), Value: 1})
			}
		}
		s.send(max(from+message, back+from/10), readings...)
	}
	b.ReportAllocs()
	for b.Loop() {
		if got := Read(s.entries, s.shape, between(second, length-second), false); len(got.Caveats)+len(got.Holes) > 0 {
			b.Fatalf("it has the caveats %v, and the holes %v", got.Caveats, got.Holes)
		}
	}
}

func TestABacklogIsProvedThoughAnotherEdgeReadItsTurbineJustBefore(t *testing.T) {
	s := story{shape: Shape{Kind: kind, Sensors: 1, Period: 100 * ms}}
	for at := second; at <= 20*second; at += s.shape.Period {
		r, arrived := says(at, 1), at
		if r.Session = 1; at > 5*second {
			r.Session, arrived = 2, max(at, 15*second)
		}
		s.send(arrived, r)
	}
	if got := gather(s.entries, s.shape).timings(between(6*second, 19*second)); got != nil {
		t.Errorf("it has the caveats %v", got)
	}
}
