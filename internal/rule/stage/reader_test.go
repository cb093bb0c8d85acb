package stage

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
)

// timesRead is a sink that lists each sensor's times.
type timesRead [][]sample.Time

func (got timesRead) add(t sample.Time, column int, values []float64, _ bool) {
	for i := range values {
		got[column+i] = append(got[column+i], t)
	}
}

// drawMessage gives an inlet some samples of a span: as a frame, a table, or runs of each sensor, which may be in any order.
func drawMessage(dice *rand.Rand, in *inlet, span sample.Span, now sample.Time, sent timesRead) {
	form := dice.IntN(4)
	var ends []uint32
	var all []sample.Time
	var runs []sample.Run
	var times []sample.Time
	for sensor := range in.count {
		if form != 0 || sensor == 0 {
			times = nil
			for t := span.From + 1 + sample.Time(dice.IntN(8)); t <= span.To; t += 1 + sample.Time(dice.IntN(8)) {
				times = append(times, t)
			}
		}
		sent[sensor], all = append(sent[sensor], times...), append(all, times...)
		ends = append(ends, uint32(len(all)))
		for part := range slices.Chunk(times, 1+dice.IntN(12)) {
			run := sample.Run{First: sensor, Sensors: 1, Count: len(part), Start: part[0], Times: sample.AppendTimes(nil, part)}
			if form == 0 {
				run.Sensors = in.count
			}
			if run.Values = make([]byte, 4*run.Count*run.Sensors); form != 0 || sensor == 0 {
				runs = append(runs, run)
			}
		}
	}
	if form == 1 {
		var frame sample.Frame
		encoded := sample.AppendFrame(nil, 0, 0, ends, all, make([]float64, len(all)), false)
		frame.Parse(encoded)
		in.feedFrame(queuedFrame{encoded, spanOf(&frame)}, span, now)
		return
	}
	if form == 2 && dice.IntN(3) == 0 {
		dice.Shuffle(len(runs), func(i, j int) { runs[i], runs[j] = runs[j], runs[i] })
	}
	for i := range runs {
		in.feed(&runs[i], now)
	}
}

func TestEachSampleIsReadOnceAndInItsTurnHoweverItWasPacked(t *testing.T) {
	for seed := range uint64(500) {
		dice := rand.New(rand.NewPCG(seed, 1))
		in := &inlet{count: 1 + dice.IntN(4)}
		sent, got := make(timesRead, in.count), make(timesRead, in.count)
		r := &reader{inlets: []*inlet{in}, row: make([]float64, in.count), inOrder: seed%4 == 0}
		r.stream = stream{value: make([]float64, in.count), at: make([]sample.Time, in.count), sink: got}
		var fed, now sample.Time
		for range 40 {
			span := sample.Span{From: fed, To: fed + 1 + sample.Time(dice.IntN(30))}
			drawMessage(dice, in, span, now, sent)
			fed = span.To
			if dice.IntN(3) == 0 {
				continue
			}
			r.prepare(now)
			for steps := dice.IntN(3); steps > 0 && now < fed; steps-- {
				now += 1 + sample.Time(dice.Int64N(int64(fed-now)))
				r.drain(now)
				next := sample.Forever
				for sensor, times := range sent {
					due, _ := slices.BinarySearch(times, now+1)
					if !slices.Equal(got[sensor], times[:due]) {
						t.Fatalf("seed %d: by %d, sensor %d has had %v of %v", seed, now, sensor, got[sensor], times)
					}
					if due < len(times) {
						next = min(next, times[due])
					}
				}
				if r.nextRow() > next {
					t.Fatalf("seed %d: the next row is at %d, and not %d", seed, next, r.nextRow())
				}
			}
		}
	}
}
