package flow

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/edge/prefix"
	"github.com/windsnap/windsnap/internal/edge/route"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/source"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/rule/stage"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// This file has what is particular to a merging task: that of a rule whose first steps run in package prefix.

// askEvery is how often a task asks a derived channel that is behind the clock by as much. A stage that
// has lost its passes pushes nothing until it is asked.
const askEvery = 500 * time.Millisecond

// SetPrefixes gives the runner its way to the farm's prefix stages. Call it before Run.
func (r *Runner) SetPrefixes(prefixes *prefix.Stages) { r.prefixes = prefixes }

// channelID tells a raw group, whose prefix is zero, from the outputs of different prefixes.
type channelID struct {
	sample.Group
	prefix stage.PrefixID
	// forSilence says that its readers test silence.
	forSilence bool
	// isSparse says, of a pass, that its readers need no more than source.ForHearings gives.
	isSparse bool
}

func channelOf(p *source.Push) channelID {
	if p.Derived == nil {
		return channelID{Group: p.Group}
	}
	return channelID{Group: p.Group, prefix: p.Derived.Prefix}
}

func (s *spec) channelOf(g sample.Group) channelID {
	if !s.isDerived(g) {
		return channelID{Group: g, forSilence: s.testsSilence}
	}
	return channelID{Group: g, prefix: s.prefix.ID}
}

func (s *spec) isDerived(g sample.Group) bool {
	return s.prefix != nil && g == s.prefix.Output(g.Turbine)
}

func (s *spec) stageOf(turbine int) route.StageID {
	return route.StageID{Prefix: s.prefix.ID, Turbine: turbine}
}

// newStages returns the steps and the detector that run in the task itself.
func (s *spec) newStages(from sample.Time) *stage.Task {
	if s.prefix == nil {
		return stage.New(s.condition(), s.catalog, s.farm, s.slot.Partition(), from)
	}
	return stage.NewMerging(s.condition(), s.catalog, s.farm, s.prefix, from)
}

// isFromPlacedStage reports whether a push comes from its channel's present stage. One that has been replaced may lack entries.
func isFromPlacedStage(from string, p *source.Push, table *route.Table) bool {
	if p.Derived == nil {
		return table.LaneOf(p.Group).Primary == from
	}
	placed := table.Stages[route.StageID{Prefix: p.Derived.Prefix, Turbine: p.Group.Turbine}]
	return placed != nil && placed.Sources == p.Derived.Sources
}

// admits reports whether the run could go on with a stretch, if that starts at an input's cursor or later.
func (r *run) admits(input int, stretch *series.Stretch) bool {
	return stretch.Derived == nil || r.readings[input].Admits(r.prefix, stretch.Derived, max(r.cursors[input], stretch.Span.From))
}

// feedFetched is feed for the answer to the run's own fetch, which it always admits.
func (r *run) feedFetched(input int, got fetched, deaf sample.Spans) {
	stretch := got.Stretch
	if derived := stretch.Derived; derived != nil {
		r.adopt(input, derived)
		// A new pass has read some way back, and may have found less there than the one before it.
		r.noteDerivedHoles(input, derived, sample.Span{From: r.start, To: stretch.Span.From}, series.LostByFarm)
	}
	r.noteFetched(input, got)
	r.feed(input, stretch, deaf)
}

// feedDerived takes what a derived stretch says besides its rows.
func (r *run) feedDerived(input int, derived *series.Derivation, span sample.Span) {
	r.adopt(input, derived)
	r.noteDerivedHoles(input, derived, span, func(records.Reason) bool { return true })
}

func (r *run) adopt(input int, derived *series.Derivation) {
	r.readings[input].Sources, r.readings[input].Pass = derived.Sources, derived.Pass
	r.stages.Explain(r.inputs[input].Turbine, derived.WhyUnknown)
}

func (r *run) noteDerivedHoles(input int, derived *series.Derivation, span sample.Span, counts func(records.Reason) bool) {
	for _, hole := range derived.Holes {
		hole.Span = hole.Span.Clip(span)
		if counts(hole.Reason) {
			r.noteHole(sample.Group{Turbine: r.inputs[input].Turbine, Kind: hole.Kind}, hole.Hole)
		}
	}
}

// fetcher gets a span of one of a run's derived inputs, with all that the ledger lists as late up to the index seen.
type fetcher func(ctx context.Context, input int, span sample.Span, seen uint64) (series.Stretch, error)

// fetcherOf returns one for a run as it now stands.
func (r *Runner) fetcherOf(of *run) fetcher {
	readings := slices.Clone(of.readings)
	return func(ctx context.Context, input int, span sample.Span, seen uint64) (series.Stretch, error) {
		return r.prefixes.Fetch(ctx, of.stageOf(of.inputs[input].Turbine), readings[input], span, seen)
	}
}

func (r *Runner) runAsking() {
	for chans.Sleep(r.ctx, askEvery) {
		for _, t := range r.placed.Load().merging {
			r.askBehind(t, sample.Now()-sample.Time(askEvery))
		}
	}
}

// askBehind has a task fetch from those of its derived channels that have not passed some time.
func (r *Runner) askBehind(t *task, limit sample.Time) {
	if t.prefix == nil {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	r.tend(t)
	for i, g := range t.inputs {
		if t.front != nil && t.isDerived(g) && t.front.cursors[i] < limit {
			t.channels[i].head = max(t.channels[i].head, sample.Now())
		}
	}
	r.catchUp(t)
}

// probePrefix returns a call that probes the steps which a task leaves to a turbine's prefix stage. The caller holds t.mu.
func (r *Runner) probePrefix(t *task, turbine int) func() ([]records.Probe, error) {
	input := slices.IndexFunc(t.inputs, func(g sample.Group) bool { return g.Turbine == turbine && t.isDerived(g) })
	if input < 0 {
		return nil
	}
	reading := t.front.readings[input]
	return func() ([]records.Probe, error) { return r.prefixes.Probe(r.ctx, t.stageOf(turbine), reading) }
}

// split makes a sealing wait for the markers of its prefix's stages, in place of those of the raw channels that they read.
func (a *sealing) split(prefix *stage.Prefix) {
	condition := &a.rule.Plan.Condition
	a.prefix = prefix
	a.leading = len(a.prefix.Steps)
	for step := range a.inputs {
		a.inputs[step] = nil
		if step >= a.leading {
			raw := a.causes
			raw.Kinds = a.prefix.RawKinds(condition, step+1)
			a.inputs[step] = raw.Groups(a.catalog)
		}
		for _, turbine := range a.causes.Turbines {
			a.inputs[step] = append(a.inputs[step], stage.Derived(turbine, min(step, a.leading-1)))
		}
	}
}

// unmarked counts the turbines that some seals leave out, step by step.
func unmarked(seals []records.Seal) (count int) {
	for _, seal := range seals {
		count += len(seal.Unmarked)
	}
	return count
}

// complete finishes seals whose sums are there but for those of a prefix.
func (s *sealer) complete(a *sealing, seals []records.Seal) {
	if a.prefix == nil {
		s.finish(a, seals)
		return
	}
	s.runner.work.Go(func() {
		s.collecting <- struct{}{}
		defer func() { <-s.collecting }()
		if s.runner.collect(a, seals[:min(len(seals), a.leading)]) != nil {
			seals = nil // The next marker tries again.
		}
		s.finish(a, seals)
	})
}

// collect has each turbine's stage in turn add its own window to the seals of a prefix.
func (r *Runner) collect(a *sealing, seals []records.Seal) error {
	instances := stage.Instances(&a.rule.Plan.Condition, a.prefix, a.Key)
	for step := range seals {
		seals[step] = records.Seal{Through: seals[step].Through, Edition: a.Edition, Unmarked: seals[step].Unmarked}
	}
	var edges []string
	for _, turbine := range a.causes.Turbines {
		var parts []prefix.Part
		for step := 0; step < len(seals) && !slices.Contains(seals[step].Unmarked, turbine); step++ {
			keys := slices.DeleteFunc(slices.Clone(instances[step]), func(key plan.Key) bool { return key.Turbine != turbine })
			parts = append(parts, prefix.Part{Keys: keys, Through: seals[step].Through, Sum: seals[step].Sum})
		}
		if len(parts) == 0 {
			continue
		}
		added, err := r.prefixes.Seal(r.ctx, route.StageID{Prefix: a.Prefix, Turbine: turbine}, a.Alert, a.Edition, parts)
		if err != nil {
			return err
		}
		for step, own := range added {
			seal := &seals[step]
			seal.Sum, seal.Rebuilt, seal.Open = own.Sum, seal.Rebuilt || own.Rebuilt, seal.Open || own.Open
			seal.Opened, seal.Closed = max(seal.Opened, own.Opened), max(seal.Closed, own.Closed)
			edges = append(edges, own.By)
		}
	}
	slices.Sort(edges)
	by := strings.Join(slices.Compact(edges), ", ")
	for step := range seals {
		seals[step].By = by
	}
	return nil
}
