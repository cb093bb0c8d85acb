package series

import (
	"math"
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// said is what makes two reports one change.
type said struct {
	time  sample.Time
	value uint64
}

func saidBy(p sample.Point) said { return said{p.Time, math.Float64bits(p.Value)} }

// retoldWithin is how far apart two runs of a gateway may date one source time. Each keeps its offset until that is plainly wrong.
const retoldWithin = 2 * records.OnTime

// batchesAround returns the span whose batches bear on a span.
func (shape Shape) batchesAround(span sample.Span) sample.Span {
	if shape.OnChange {
		return sample.Span{From: span.From - retoldWithin, To: span.To + retoldWithin}
	}
	return sample.Span{From: span.From - NudgeRoom, To: span.To}
}

// mayBeRetold reports whether a span has report-on-change samples, and two runs of their gateway have some near it.
func (g *group) mayBeRetold(span sample.Span) bool {
	if !g.shape.OnChange || !slices.ContainsFunc(g.batches, func(b batch) bool { return len(b.runs) > 0 && b.near(span) }) {
		return false
	}
	around, incarnation := g.shape.batchesAround(span), int64(-1)
	for i := range g.batches {
		if b := &g.batches[i]; len(b.runs) > 0 && b.near(around) {
			for r := range sample.Runs(b.runs) {
				if incarnation >= 0 && incarnation != int64(r.Incarnation) {
					return true
				}
				incarnation = int64(r.Incarnation)
			}
		}
	}
	return false
}

// withoutRetold drops the changes that an earlier run of their gateway has reported. One that polls sends the last again when it starts.
// It takes them in order of arrival.
func withoutRetold(batched []sample.Point) []sample.Point {
	if !slices.ContainsFunc(batched, func(p sample.Point) bool { return p.Incarnation != batched[0].Incarnation }) {
		return batched
	}
	atSource := func(p sample.Point) said { return said{p.Time - p.Offset, math.Float64bits(p.Value)} }
	first := map[said]sample.Point{}
	for _, p := range slices.Backward(batched) {
		if p.Quality&sample.Restated == 0 {
			first[atSource(p)] = p
		}
	}
	return slices.DeleteFunc(batched, func(p sample.Point) bool {
		earlier, ok := first[atSource(p)]
		isNear := max(p.Time-earlier.Time, earlier.Time-p.Time) < retoldWithin
		return ok && isNear && p.Incarnation != earlier.Incarnation && p.Quality == earlier.Quality
	})
}

// withoutBatched drops the changes that a batch has too. The upgrade from release 0.1.0 logs a sensor's last one in both forms.
func withoutBatched(changes, batched []sample.Point) []sample.Point {
	if len(changes) == 0 {
		return changes
	}
	have := map[said]bool{}
	for _, p := range batched {
		have[saidBy(p)] = true
	}
	return slices.DeleteFunc(changes, func(p sample.Point) bool { return have[saidBy(p)] })
}
