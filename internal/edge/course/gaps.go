package course

import (
	"slices"

	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/rule/stage"
	"github.com/windsnap/windsnap/internal/sample"
)

// gaps finds where single sensors of one group have no sample that still holds. Holes don't show that: they name no
// sensor, and a source that numbers its samples has none for a time in which it took none.
type gaps struct {
	holds sample.Time
	// heldUntil has each sensor that the rule tests, by its index.
	heldUntil map[int]sample.Time
}

// gapsOf begins at some time, as if each sensor had a sample then.
func gapsOf(cond *plan.Condition, trace *stage.Trace, g sample.Group, from sample.Time) gaps {
	out := gaps{plan.StaleAfter(cond.Read), map[int]sample.Time{}}
	for sensor := range trace.InputSensors(g) {
		if slices.ContainsFunc(cond.Read, func(read plan.Sensors) bool {
			return read.Kind == g.Kind && (read.Only == nil || slices.Contains(read.Only, sensor))
		}) {
			out.heldUntil[sensor] = from + out.holds
		}
	}
	return out
}

// find takes the next runs, which are all that there is through some time.
func (g gaps) find(runs []byte, through sample.Time, found func(sensor int, gap sample.Span)) {
	pass := func(sensor int, to sample.Time) {
		if from := g.heldUntil[sensor]; from < to {
			found(sensor, sample.Span{From: from, To: to})
			g.heldUntil[sensor] = to
		}
	}
	var held sample.Spans
	for run := range sample.Runs(runs) {
		held = held[:0]
		for row := range run.RowsThrough(through) {
			if t, n := run.Time(row), len(held)-1; n >= 0 && t-1 <= held[n].To {
				held[n].To = t + g.holds
			} else {
				held = append(held, sample.Span{From: t - 1, To: t + g.holds})
			}
		}
		for sensor := run.First; sensor < run.First+run.Sensors; sensor++ {
			if _, isTested := g.heldUntil[sensor]; isTested {
				for _, span := range held {
					pass(sensor, span.From)
					g.heldUntil[sensor] = max(g.heldUntil[sensor], span.To)
				}
			}
		}
	}
	for sensor := range g.heldUntil {
		pass(sensor, through)
	}
}
