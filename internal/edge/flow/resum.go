package flow

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/edge/sched"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/source"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/rule/stage"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// This file runs steps again for the alerts whose task has not kept their outputs. A task's alerts
// of about the same time share one run, so a storm reads its causes a few times, and not once for each.

// resum is seals that await their sums.
type resum struct {
	*sealing
	due []records.Seal
}

// sharesWith reports whether two alerts can be worked out in one run.
func (a *sealing) sharesWith(other *sealing) bool {
	apart := max(a.Time-other.Time, other.Time-a.Time)
	isOfOneTask := a.Slot == other.Slot && (a.Slot != state.Slot{} || a.Key == other.Key) // A stray has no slot.
	return isOfOneTask && a.rule == other.rule && a.DataFrom == other.DataFrom && apart <= plan.After
}

func (s *sealer) queueResums(list []resum) {
	if len(list) == 0 {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, one := range list {
		if !s.endsLone(one.sealing) {
			s.resums = append(s.resums, one)
			continue
		}
		ctx := sched.By(s.runner.ctx, sched.Live, time.Now())
		s.runner.work.Go(func() { guarded(func() { s.resum(ctx, []resum{one}) }) })
	}
	chans.Signal(s.resumsWait)
}

// endsLone reports whether an alert's window ends about now, and its seals are few. They are then live work, as its last pieces are. The caller holds s.mu.
func (s *sealer) endsLone(a *sealing) bool {
	const few, near = 64, 3 * sample.Second
	since := sample.Now() - plan.Window(a.Time).To
	return len(s.alerts) <= few && -near < since && since < near && a.causes.Span.Len() <= 2*(plan.Before+plan.After) && len(a.causes.Turbines) == 1
}

// takeResums returns the one that has waited longest, and all that can share its run.
func (s *sealer) takeResums() (shared []resum) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.resums = slices.DeleteFunc(s.resums, func(one resum) bool {
		if s.alerts[one.Alert] != one.sealing {
			return true // A later edition has taken its place.
		}
		shares := len(shared) == 0 || one.sharesWith(shared[0].sealing)
		if shares {
			shared = append(shared, one)
		}
		return shares
	})
	if len(s.resums) > 0 {
		chans.Signal(s.resumsWait)
	}
	return shared
}

// runResums begins each when the scheduler has a turn for it, so that the longer they wait, the more of them share a run.
func (s *sealer) runResums() {
	r := s.runner
	for {
		select {
		case <-r.ctx.Done():
			return
		case <-s.resumsWait:
		}
		ctx := sched.By(r.ctx, sched.Snapshots, time.Now())
		var shared []resum
		if sched.Do(ctx, func() { shared = s.takeResums() }); len(shared) > 0 {
			r.work.Go(func() { guarded(func() { s.resum(ctx, shared) }) }) // After a fault they stay busy, since another try would fail alike.
		}
	}
}

// resum runs some alerts' steps over their causes, and completes their seals.
func (s *sealer) resum(ctx context.Context, shared []resum) {
	var keys []plan.Key
	var windows, causes sample.Span
	read := &causesRead{wanted: map[sample.Group]sample.Time{}, got: map[sample.Group]sample.Time{}, lost: map[sample.Group]sample.Spans{}, away: map[sample.Group]sample.Spans{}}
	for _, a := range shared {
		keys, windows = append(keys, a.Key), windows.Hull(plan.Window(a.Time))
		causes = causes.Hull(sample.Span{From: a.causes.Span.From, To: a.due[0].Through})
		for step, seal := range a.due {
			for _, g := range a.raw[step] {
				read.wanted[g] = max(read.wanted[g], seal.Through)
			}
		}
	}
	first := shared[0]
	rerun := stage.NewRerun(&first.rule.Plan.Condition, first.catalog, first.causes.Farm, keys, windows, first.DataFrom)
	s.runner.feedRerun(ctx, rerun, first.sealing, causes, read)
	for _, a := range shared {
		had, lost, away := read.has(a)
		if !had {
			s.finish(a.sealing, nil) // The next marker tries again.
			continue
		}
		for step := a.leading; step < len(a.due); step++ {
			seal := &a.due[step]
			seal.Sum = stage.Sum(rerun.Outputs(a.Key, step, sample.Span{From: plan.Window(a.Time).From, To: seal.Through}))
			seal.Rebuilt = lost // Headquarters may have samples that the farm has since lost, and would then get another sum.
			seal.Open = away
		}
		s.complete(a.sealing, a.due)
	}
}

// causesRead has, by channel, how far its markers have come, how far it has been read, and what the farm no longer has of that.
// away is the part of that which is only out of reach.
type causesRead struct {
	wanted, got map[sample.Group]sample.Time
	lost, away  map[sample.Group]sample.Spans
}

// has reports whether all of an alert's causes were read, and whether the farm has lost some, or can't reach them.
func (c *causesRead) has(a resum) (had, lost, away bool) {
	for step, seal := range a.due {
		for _, g := range a.raw[step] {
			if c.got[g] < seal.Through {
				return false, false, false
			}
			causes := sample.Span{From: a.causes.Span.From, To: seal.Through}
			lost, away = lost || c.lost[g].Meets(causes), away || c.away[g].Meets(causes)
		}
	}
	return true, lost, away
}

// feedRerun works through a span of the wanted channels. One that can't be had is left out from there on.
func (r *Runner) feedRerun(ctx context.Context, rerun *stage.Rerun, of *sealing, span sample.Span, read *causesRead) {
	groups := slices.Collect(maps.Keys(read.wanted))
	var fastest float64
	for _, g := range groups {
		fastest = max(fastest, state.Rate(of.catalog, of.causes.Farm, g))
		read.got[g] = span.From
	}
	for step := strideOf(fastest).usual; !span.Empty() && ctx.Err() == nil; span.From += step {
		to, got := min(span.To, span.From+step), make([]*series.Stretch, len(groups))
		var calls sync.WaitGroup
		for i, g := range groups {
			if part := (sample.Span{From: span.From, To: min(to, read.wanted[g])}); read.got[g] == span.From && !part.Empty() {
				calls.Go(func() {
					if stretch, err := r.farm.Fetch(source.ForRecords(ctx), g, part, false, r.seen.Load()); err == nil {
						got[i] = &stretch
					}
				})
			}
		}
		calls.Wait()
		sched.Do(ctx, func() {
			for i, stretch := range got {
				if stretch != nil {
					read.note(groups[i], stretch)
					rerun.FeedAll(groups[i].Turbine, stretch.Runs, stretch.Span)
				}
			}
			rerun.Advance(to)
		})
	}
}

func (c *causesRead) note(g sample.Group, stretch *series.Stretch) {
	c.got[g] = stretch.Span.To
	for _, hole := range stretch.Holes {
		if series.LostByFarm(hole.Reason) {
			c.lost[g] = c.lost[g].Add(hole.Span)
		}
		if hole.Reason == records.EdgesAway {
			c.away[g] = c.away[g].Add(hole.Span)
		}
	}
}
