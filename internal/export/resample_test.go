package export

import (
	"math"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
)

// minuteOf is a sheet of a minute, whose first stream has samples at some times from its start.
func minuteOf(hz float64, streams int, times []sample.Time) *sheet {
	table := &Table{Hz: hz, Streams: make([]Stream, streams)}
	for i := range table.Streams {
		table.Streams[i].Span = api.Span{After: api.Time(sample.Hour - 1), Through: api.Time(sample.Hour + sample.Minute)}
	}
	s := newSheet(&Manifest{}, table, nil)
	for i, at := range times {
		s.tracks[0].add(point{sample.Point{Time: sample.Hour + at, Seq: uint64(i), Value: float64(i)}, true})
	}
	return s
}

func TestTimesInMillisecondsKeepTheirRate(t *testing.T) {
	for _, hz := range []float64{30, 50, 60, 150, 600, 800} {
		var times []sample.Time
		for i := 0.0; i < 60*hz; i++ {
			times = append(times, sample.Time(math.Round(1000*i/hz))*sample.Millisecond)
		}
		s := minuteOf(hz, 1, times)
		g, r := gridOf(s), newResampler(&s.tracks[0])
		var changed tally
		for n := range g.rows {
			r.at(g.start+sample.Time(n)*g.step, g.step, &changed)
		}
		if r.finish(&changed); math.Abs(g.step.Seconds()*hz-1) > 1e-4 || changed.dropped > 0 {
			t.Errorf("%v Hz is written at %s Hz, without %d samples", hz, g.hz(), changed.dropped)
		}
	}
}

func TestABurstOfChangesMakesNoHugeRecord(t *testing.T) {
	for apart, most := range map[sample.Time]int{1: 601, 10 * microsecond: 50_000} {
		const at = 30 * sample.Second
		if g := gridOf(minuteOf(0, 201, []sample.Time{at, at + apart, at + 2*apart})); g.rows > most {
			t.Errorf("codes %d ns apart make %d rows", apart, g.rows)
		}
	}
}
