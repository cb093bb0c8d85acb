package flow

import (
	"context"
	"maps"
	"slices"

	"github.com/windsnap/windsnap/internal/base/turns"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/rule/stage"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// summing is how far a task could give the sums of a window.
type summing int

const (
	summed summing = iota
	notYet
	notKept
)

// sumOutputs fills in the seals' sums from the outputs that the task's stages have kept.
func (r *Runner) sumOutputs(a *sealing, seals []records.Seal) summing {
	if len(seals) <= a.leading {
		return summed // All are a prefix's.
	}
	if r.seen.Load() < a.Edition {
		return notYet
	}
	t := r.placed.Load().tasks[a.Slot]
	if t == nil {
		return notKept
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	window := sample.Span{From: plan.Window(a.Time).From, To: seals[0].Through}
	causes := a.causes.Span.Clip(sample.Span{From: a.DataFrom, To: window.To})
	if t.stopped || t.front == nil || t.until < window.To || t.rule.Catalog != a.rule.Catalog || t.prefix != nil && a.prefix == nil {
		return notKept
	}
	if t.front.done < window.To {
		return notYet
	}
	current := !t.outdated(causes) && t.staleThrough <= causes.From && !t.wasBlind(causes)
	if !current || t.front.start > causes.From || t.front.kept > window.From {
		return notKept
	}
	for step := a.leading; step < len(seals); step++ {
		window.To = seals[step].Through
		seals[step].Sum = stage.Sum(t.front.stages.Outputs(a.Key, step, stage.Span(t.condition(), step, window)))
	}
	return summed
}

// recompute runs an alert's steps again over its causes, for a stage that has not kept their outputs.
func (s *sealer) recompute(a *sealing, seals []records.Seal) {
	s.recomputing <- struct{}{}
	defer func() { <-s.recomputing }()
	runs, lost, ok := s.runner.fetchCauses(a, seals)
	if !ok {
		s.finish(a, nil) // The next marker tries again.
		return
	}
	read := func(g sample.Group) []byte { return runs[g] }
	streams := stage.Recompute(&a.rule.Plan.Condition, a.catalog, a.causes.Farm, a.Key, plan.Window(a.Time), a.DataFrom, read, nil)
	for step := range seals {
		// Headquarters may have samples that the farm has since lost, and would then get another sum.
		seals[step].Sum, seals[step].Rebuilt = stage.Sum(upTo(streams[step], seals[step].Through)), lost
	}
	s.complete(a, seals)
}

func upTo(streams []stage.Stream, through sample.Time) []stage.Stream {
	for i := range streams {
		streams[i].Points = slices.DeleteFunc(streams[i].Points, func(p sample.Point) bool { return p.Time > through })
	}
	return streams
}

// fetchCauses gets each channel of some seals' steps, as far as its markers have come.
func (r *Runner) fetchCauses(a *sealing, seals []records.Seal) (runs map[sample.Group][]byte, lost, ok bool) {
	runs = map[sample.Group][]byte{}
	for step, seal := range seals { // A later step has the earlier ones' channels too, and is sealed no further.
		groups := slices.DeleteFunc(slices.Clone(a.raw[step]), func(g sample.Group) bool {
			return step > 0 && slices.Contains(a.raw[step-1], g)
		})
		some, someLost, ok := r.fetchWhole(groups, sample.Span{From: a.causes.Span.From, To: seal.Through}, a.catalog, a.causes.Farm)
		if !ok {
			return nil, false, false
		}
		maps.Copy(runs, some)
		lost = lost || someLost
	}
	return runs, lost, true
}

// fetchWhole gets all of a span of some groups, or reports false. lost says that the farm no longer has some.
func (r *Runner) fetchWhole(groups []sample.Group, span sample.Span, cat *catalog.Catalog, farm int) (runs map[sample.Group][]byte, lost, ok bool) {
	var fastest float64
	for _, g := range groups {
		fastest = max(fastest, state.Rate(cat, farm, g))
	}
	runs = map[sample.Group][]byte{}
	get := func(ctx context.Context, i int, part sample.Span, seen uint64) (series.Stretch, error) {
		return r.farm.Fetch(turns.Patiently(ctx), groups[i], part, false, seen)
	}
	for step := strideOf(fastest).usual; !span.Empty(); span.From += step {
		part := sample.Span{From: span.From, To: min(span.To, span.From+step)}
		for i, stretch := range r.fetch(r.ctx, get, r.sealFetches, 0, slices.Repeat([]sample.Span{part}, len(groups))) {
			if stretch == nil || stretch.Span.To < part.To {
				return nil, false, false
			}
			lost = lost || slices.ContainsFunc(stretch.Holes, func(h series.Hole) bool { return series.LostByFarm(h.Reason) })
			runs[groups[i]] = append(runs[groups[i]], stretch.Runs...)
		}
	}
	return runs, lost, true
}
