package stage_test

import (
	"math/rand/v2"
	"testing"

	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/rule/stage"
	"github.com/windsnap/windsnap/internal/sample"
)

// checkRerun holds one run for several alerts of a partition to what Recompute gives for each.
func checkRerun(t *testing.T, rng *rand.Rand, live *farmRun, all []plan.Key) {
	c, w := live.c, live.w
	keys := []plan.Key{oneOf(rng, all...)}
	for range 3 {
		if key := oneOf(rng, all...); stage.PartitionOf(c, w.cat, key) == stage.PartitionOf(c, w.cat, keys[0]) {
			keys = append(keys, key)
		}
	}
	var windows []sample.Span
	var hull sample.Span
	data := map[sample.Group][]byte{}
	for _, key := range keys {
		window := plan.Window(w.span.From + sample.Time(rng.Int64N(int64(w.span.Len()))))
		windows, hull = append(windows, window), hull.Hull(window)
		causes := c.Causes(w.cat, 1, key, window, w.span.From)
		for _, g := range causes.Groups(w.cat) {
			data[g] = nil
			for _, r := range w.runs(rng, g, w.span) {
				data[g] = r.Append(data[g])
			}
		}
	}
	rerun := stage.NewRerun(c, w.cat, 1, keys, hull, w.span.From)
	const stride = 7 * second
	for from := max(hull.From-c.LookBack(), w.span.From); from < hull.To; from += stride {
		for g, runs := range data {
			rerun.FeedAll(g.Turbine, runs, sample.Span{From: from, To: from + stride})
		}
		rerun.Advance(from + stride)
	}
	read := func(g sample.Group) []byte { return data[g] }
	for i, key := range keys {
		for step, want := range stage.Recompute(c, w.cat, 1, key, windows[i], w.span.From, read, nil) {
			if stage.Sum(rerun.Outputs(key, step, windows[i])) != stage.Sum(want) {
				t.Fatalf("step %d of %v over %v has other bits when it is run with %v", step, key, windows[i], keys)
			}
		}
	}
}
