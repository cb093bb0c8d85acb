package replay_test

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/replay"
)

func BenchmarkReplay(b *testing.B) {
	for _, c := range []struct{ columns, digits int }{{8, 17}, {100, 17}, {100, 4}} {
		b.Run(fmt.Sprintf("%d-columns-%d-digits", c.columns, c.digits), func(b *testing.B) {
			const samples = 2_000_000
			rng, file := rand.New(rand.NewPCG(1, 1)), []byte("time")
			for i := range c.columns {
				file = fmt.Appendf(file, ",s%d", i)
			}
			for row := range samples / c.columns {
				file = fmt.Appendf(file, "\n%.2f", float64(row)/20)
				for range c.columns {
					file = strconv.AppendFloat(append(file, ','), 100*rng.NormFloat64(), 'g', c.digits, 64)
				}
			}
			job := replay.Job{Fleet: catalog.Reference(1, 1), Out: io.Discard, Notes: io.Discard}
			for b.Loop() {
				job.Rules.Reader = strings.NewReader("read all sensors | rolling mean 10s | alert if above 1000")
				job.Samples.Reader = bytes.NewReader(file)
				if err := job.Run(b.Context()); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(samples*b.N)/b.Elapsed().Seconds()/1e6, "Msamples/s")
		})
	}
}
