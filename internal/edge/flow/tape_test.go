package flow

import (
	"testing"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/rule/stage"
	"github.com/windsnap/windsnap/internal/sample"
)

// Fifty rules read a group, whose gateway keeps to its declared rate or sends ten times that.
func TestATapeStaysWithinWhatAdmissionAllowsFor(t *testing.T) {
	cat, g := catalog.Reference(1, 1), sample.Group{Turbine: 1}
	sensors, rate := cat.Kinds[g.Kind].Count, state.Rate(cat, 1, g)
	for _, rows := range []int{1, 10} {
		c := &channel{runner: NewRunner(t.Context(), "a", new(farm))}
		for range 50 {
			c.add(&task{spec: spec{catalog: cat, farm: 1, inputs: []sample.Group{g}, uses: make([]use, 1), calm: new(stage.Calm), settling: second, reach: 100 * second}}, 0)
		}
		for at := sample.Time(0); at < 300*second; at += plan.Tick {
			step := plan.Tick / sample.Time(rows)
			run := sample.Run{Sensors: sensors, Count: rows, Seq: uint64(at / step), Start: at + step, Step: step, Values: make([]byte, 4*rows*sensors)}
			c.record(&series.Stretch{Span: sample.Span{From: at, To: at + plan.Tick}, Runs: run.Append(nil)}, false)
		}
		if allowed := stage.SharedTapeBytes(sensors, rate) + headersRoom; float64(c.tape.size) > allowed || (c.tape.span.Len() >= 100*second) != (rows == 1) {
			t.Errorf("with %d rows a tick it has %v s in %d bytes, of %v", rows, c.tape.span.Len().Seconds(), c.tape.size, allowed)
		}
	}
}
