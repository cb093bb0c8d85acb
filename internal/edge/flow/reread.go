package flow

import (
	"context"
	"slices"
	"sync"

	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
)

const (
	// Reviews share the fetches of a group that has sharingReaders. Those begin and end at multiples of rereadStep.
	sharingReaders, rereadStep = 3, 10 * sample.Second
	// What they have fetched is kept for rereadFor after its last use, up to rereadBytes.
	rereadFor, rereadBytes = 30 * sample.Second, 96 << 20
)

// rereads is what reviews have lately fetched under one placement. A late span has every reader of its groups fetch about the same.
type rereads struct {
	mu      sync.Mutex
	byGroup map[sample.Group][]*reread
	size    int
	isOver  bool // Their sources may have been replaced.
}

// reread is one fetch. Its stretch is set before fetched is closed, if others may have it.
type reread struct {
	asked   sample.Span
	fetched chan struct{}
	stretch *series.Stretch
	usedAt  sample.Time
}

// reviewFetcher is fetcherOf for a run that can take less than it asks for.
func (r *Runner) reviewFetcher(of *run) fetcher { return r.sharing(of.spec, r.fetcherOf(of)) }

// sharing returns a fetcher that takes what others have lately fetched, where it can.
func (r *Runner) sharing(of *spec, get fetcher) fetcher {
	shared, channels := &r.placed.Load().rereads, *r.channels.Load()
	return func(ctx context.Context, input int, span sample.Span, seen uint64) (series.Stretch, error) {
		g := of.inputs[input]
		isLarge := state.Rate(of.catalog, of.farm, g)*rereadStep.Seconds() > stepSamples
		if c := channels[channelID{Group: g}]; c == nil || of.testsSilence || isLarge || c.readerCount() < sharingReaders {
			return get(ctx, input, span, seen)
		}
		one, isNew := shared.find(g, span)
		if isNew {
			// Whatever is listed as late from here on forgets it.
			stretch, err := get(ctx, input, one.asked, r.listed.Load())
			shared.finish(one, &stretch, err)
		}
		if one != nil {
			<-one.fetched
		}
		if one == nil || one.stretch == nil || one.stretch.Span.To <= span.From {
			return get(ctx, input, span, seen)
		}
		return partOf(one.stretch, span), nil
	}
}

// partOf copies its runs, since a task may keep them.
func partOf(stretch *series.Stretch, span sample.Span) series.Stretch {
	part := series.Stretch{Span: stretch.Span.Clip(span), Holes: stretch.Holes}
	for run := range sample.Runs(stretch.Runs) {
		if *run = run.Clip(span); run.Count > 0 {
			part.Runs = run.Append(part.Runs)
		}
	}
	return part
}

// find returns one that has the start of a span, or a new one that the caller must finish. It is nil if there is no room.
func (all *rereads) find(g sample.Group, span sample.Span) (one *reread, isNew bool) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if i := slices.IndexFunc(all.byGroup[g], func(one *reread) bool { return one.asked.Has(span.From + 1) }); i >= 0 {
		one = all.byGroup[g][i]
		one.usedAt = sample.Now()
		return one, false
	}
	if all.size > rereadBytes || all.isOver {
		return nil, false
	}
	one = &reread{fetched: make(chan struct{}), usedAt: sample.Now()}
	one.asked = sample.Span{From: span.From - span.From%rereadStep, To: span.To + rereadStep - span.To%rereadStep}
	for _, other := range all.byGroup[g] {
		if other.asked.To <= span.From {
			one.asked.From = max(one.asked.From, other.asked.To)
		} else {
			one.asked.To = min(one.asked.To, other.asked.From)
		}
	}
	if all.byGroup == nil {
		all.byGroup = map[sample.Group][]*reread{}
	}
	all.byGroup[g] = append(all.byGroup[g], one)
	return one, true
}

// finish shares a stretch unless it could change with nothing listed as late: the farm may find what it has lost, or settle a caveat.
func (all *rereads) finish(one *reread, stretch *series.Stretch, err error) {
	all.mu.Lock()
	defer all.mu.Unlock()
	defer close(one.fetched)
	if err != nil {
		one.asked.To = one.asked.From
		return
	}
	one.asked.To = stretch.Span.To
	if len(stretch.Caveats) == 0 && !slices.ContainsFunc(stretch.Holes, func(hole series.Hole) bool { return series.LostByFarm(hole.Reason) || hole.Doubted }) {
		one.stretch, all.size = stretch, all.size+cap(stretch.Runs)
	}
}

// forget drops those that late spans may have changed.
func (all *rereads) forget(listed []state.Late) {
	all.mu.Lock()
	defer all.mu.Unlock()
	for i := 0; len(all.byGroup) > 0 && i < len(listed); i++ {
		for kind := range listed[i].Kinds.All() {
			if g := (sample.Group{Turbine: listed[i].Turbine, Kind: kind}); all.byGroup[g] != nil {
				all.byGroup[g] = slices.DeleteFunc(all.byGroup[g], func(one *reread) bool { return one.asked.To+rereadStep > listed[i].Span.From })
			}
		}
	}
}

func (all *rereads) end() {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.byGroup, all.isOver = nil, true
}

// forgetOld drops those that have not been used lately.
func (all *rereads) forgetOld(now sample.Time) {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.size = 0
	for g, list := range all.byGroup {
		list = slices.DeleteFunc(list, func(one *reread) bool { return now > one.usedAt+rereadFor })
		if all.byGroup[g] = list; len(list) == 0 {
			delete(all.byGroup, g)
		}
		for _, one := range list {
			if one.stretch != nil {
				all.size += cap(one.stretch.Runs)
			}
		}
	}
}
