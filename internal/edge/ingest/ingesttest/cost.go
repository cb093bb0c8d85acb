package ingesttest

import (
	"syscall"
	"testing"
	"time"
)

// Cost runs a benchmark's loop and reports samples for each CPU-second of the whole
// process. That includes the client, so it is a lower bound for an edge.
func Cost(b *testing.B, step func() (samples int)) {
	cpu := func() time.Duration {
		var usage syscall.Rusage
		if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
			b.Fatal(err)
		}
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	samples, before := 0, cpu()
	for b.Loop() {
		samples += step()
	}
	b.ReportMetric(float64(samples)/(cpu()-before).Seconds(), "samples/cpu-s")
}

// Batch is what a reference turbine sends at once.
type Batch struct {
	// Rows has the sensors that report at each multiple of 10 ms.
	Rows    [][]string
	Samples int
}

// BatchLengths are a tenth of a second and a second, in rows. Both are powers of ten, so
// that a row's time can be written as its batch's number and then its own.
var BatchLengths = []int{10, 100}

// Batch lays out one batch.
func (l *Log) Batch(rows int) (b Batch) {
	b.Rows = make([][]string, rows)
	for _, k := range l.Catalog().Kinds {
		for row := 0; row < len(b.Rows); row += int(100 / k.Hz) {
			for i := range k.Count {
				b.Rows[row], b.Samples = append(b.Rows[row], k.SensorName(i)), b.Samples+1
			}
		}
	}
	return b
}
