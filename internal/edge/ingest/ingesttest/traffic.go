package ingesttest

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/windsnap/windsnap/internal/edge/ingest/field"
	"github.com/windsnap/windsnap/internal/sample"
)

// Said is one sample of a gateway's message.
type Said struct {
	Name  string // With no spaces.
	Alias int
	Time  sample.Time
	Value float32
}

// traffic returns a turbine's last 100 ms, by sensor or else by time. Each sensor has times of its own.
func (l *Log) traffic(byTime bool) (message []Said) {
	const length = 100 * sample.Millisecond
	r, start, alias := rand.New(rand.NewPCG(1, 2)), sample.Now()-length, 0
	for _, k := range l.Catalog().Kinds {
		step := sample.Time(float64(sample.Second) / k.Hz)
		for i := range k.Count {
			alias++
			for at := sample.Time(r.Int64N(int64(step))); at < length; at += step {
				message = append(message, Said{strings.ReplaceAll(k.SensorName(i), " ", "_"), alias, start + at, 100 * r.Float32()})
			}
		}
	}
	if byTime {
		slices.SortFunc(message, func(a, b Said) int { return cmp.Compare(a.Time, b.Time) })
	}
	return message
}

// EachSize runs a benchmark for a turbine of 30 sensors, and for one of 1,000.
func (l *Log) EachSize(b *testing.B, name string, byTime bool, run func(*testing.B, []Said)) {
	b.Run(name+"/30", func(b *testing.B) {
		run(b, slices.DeleteFunc(l.traffic(byTime), func(s Said) bool { return s.Alias%33 != 0 }))
	})
	b.Run(name+"/1000", func(b *testing.B) { run(b, l.traffic(byTime)) })
}

// DecodeCost runs a benchmark's loop, and reports the time for a sample from a message's bytes to its entries.
func DecodeCost(b *testing.B, in *field.Inputs, message []Said, decode func(*field.Write)) {
	b.ReportAllocs()
	for b.Loop() {
		w, err := in.NewWrite("any", Gateway)
		if err != nil {
			b.Fatal(err)
		}
		w.Arrived = message[0].Time + sample.Second
		w.Came = w.Arrived
		decode(w)
		if problems, _, err := w.Commit(b.Context()); err != nil || problems != nil || w.Len() != len(message) {
			b.Fatal(w.Len(), problems, err)
		}
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(message)), "ns/sample")
}
