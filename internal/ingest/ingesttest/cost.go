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

// Batch is what a reference turbine sends in 100 ms.
type Batch struct {
	// Rows has the sensors that report at each multiple of 10 ms.
	Rows    [10][]string
	Samples int
}

// Batch lays out one batch of turbine 1.
func (f *Farm) Batch() (b Batch) {
	for _, k := range f.catalog.Load().Kinds {
		for row := 0; row < len(b.Rows); row += int(100 / k.Hz) {
			for i := range k.Count {
				b.Rows[row], b.Samples = append(b.Rows[row], k.SensorName(i)), b.Samples+1
			}
		}
	}
	return b
}
