package series

import (
	"math/rand/v2"
	"testing"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
)

// benchmarkForms gives ten minutes of 16 sensors at 10 Hz, in an entry for each moment.
func benchmarkForms(b *testing.B, run func(*story)) {
	const sensors, moments = 16, 6000
	for _, form := range []string{"batch", "field", "field-own-times"} {
		s := &story{shape: Shape{Kind: kind, Sensors: sensors, Period: 100 * ms}}
		for t := 100 * ms; t <= moments*100*ms; t += 100 * ms {
			if form == "batch" {
				s.batch(t, between(t-100*ms, t), 1, "")
				continue
			}
			readings := make([]Reading, sensors)
			for i := range readings {
				readings[i] = Reading{Time: t0 + t, Sensor: uint16(i), Value: 61.23}
				if form == "field-own-times" {
					readings[i].Time -= sample.Time(i) * ms
				}
			}
			s.send(t, readings...)
		}
		b.Run(form, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				run(s)
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*sensors*moments), "ns/sample")
		})
	}
}

func BenchmarkFeed(b *testing.B) {
	benchmarkForms(b, func(s *story) {
		feed := NewFeed(s.shape, nil, t0)
		for i := range s.entries {
			feed.Add(&s.entries[i])
			feed.Take(s.entries[i].Arrived, true)
		}
	})
}

func BenchmarkRead(b *testing.B) {
	benchmarkForms(b, func(s *story) { Read(s.entries, s.shape, between(100*ms, 10*sample.Minute), false) })
}

// BenchmarkNews adds each entry of a backlog to the 8 s before it.
func BenchmarkNews(b *testing.B) {
	benchmarkForms(b, func(s *story) {
		var had []log.Entry
		for i := range s.entries {
			News(had, &s.entries[i], s.shape)
			had = s.entries[max(0, i-80) : i+1]
		}
	})
}

// BenchmarkLiveLanes has as many groups as an edge, so that little stays in the processor's cache from one message to the next.
func BenchmarkLiveLanes(b *testing.B) {
	const groups, sensors, rows, messages = 300, 16, 2, 50
	shape := Shape{Kind: kind, Sensors: sensors, Period: 100 * ms / rows}
	stories := make([]story, groups)
	for g := range stories {
		for t := 100 * ms; t <= messages*100*ms; t += 100 * ms {
			readings := make([]Reading, sensors*rows)
			for i := range readings {
				at := t - sample.Time(rows-1-i%rows)*shape.Period - sample.Time(i/rows)*3*ms - sample.Time(rand.IntN(1000))*1000
				readings[i] = Reading{Time: t0 + at, Sensor: uint16(i / rows), Value: float64(rand.IntN(10000)) / 100}
			}
			stories[g].send(t, readings...)
		}
	}
	b.ReportAllocs()
	for b.Loop() {
		feeds, watches := make([]*Feed, groups), make([]*Watch, groups)
		for g := range feeds {
			feeds[g] = NewFeed(shape, nil, t0+200*ms)
			watches[g] = feeds[g].Watch()
		}
		for m := range messages {
			for g, feed := range feeds {
				e := &stories[g].entries[m]
				feed.Add(e)
				watches[g].Add(e, nil, e.Arrived)
				feed.Take(e.Arrived, false)
			}
		}
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*groups*sensors*rows*messages), "ns/sample")
}
