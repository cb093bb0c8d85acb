package flow

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/windsnap/windsnap/internal/edge/sched"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/source"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/rule/stage"
	"github.com/windsnap/windsnap/internal/sample"
)

// A failover or a late span has all of a channel's readers go over about the same past. They make one pass over it:
// each leg is fetched once, and kept until the last of them has gone by.
//
//	fetched          [====== leg ======][====== leg ======]
//	rolling mean 1m  |------------------------------------>
//	plain limit                              |------------>
//
// Nothing ever makes a leg stale. A run takes only those that were begun after its task last heard that its input had changed,
// and such a one is as good as its own fetch. Whatever changes later has the task judge that again.

const (
	// A leg goes beyond what was asked by as much again, or by detour, where others need that. So a limit doesn't wait for an hour's mean.
	detour = sample.Minute
	// mostSteps is how many of its task's steps a leg may have, since a task with many inputs has a leg of each.
	mostSteps = 8
	// keptBytes bounds the legs that wait for runs. With more, those that are far behind fetch their own, and no leg has more than was asked.
	keptBytes = 96 << 20
)

// passes is those under way on one edge.
type passes struct {
	begun atomic.Uint64 // Counts the legs.

	mu        sync.Mutex
	byChannel map[channelID]*pass
	size      int
}

// pass is the runs that are reading one channel's past, and what has been fetched for them.
type pass struct {
	riders []*rider
	legs   []*leg
}

// rider is one input of one run.
type rider struct {
	*pass
	id channelID
	// guarded is its task, if a range of this input's values can show that to be calm.
	guarded *task
	// It takes the legs whose numbers are above after. Those above joined were begun during its ride.
	after, joined uint64
	left          sample.Span // What it expects to ask for.
	current       *leg        // The last that it has asked for, until it has passed that.
}

// leg is one fetch. Its span shrinks to what came, and the rest is set, before came is closed.
type leg struct {
	number uint64 // It is above all others until the leg is begun.
	class  sched.Class
	span   sample.Span
	job    *sched.Job
	came   chan struct{}

	fetched // Its stretch is nil if it could not be had.
	size    int
}

// fetched is a stretch that other runs may have too. It may have samples beyond its span.
type fetched struct {
	*series.Stretch
	// values is a range that has all of those.
	values stage.Range
	leg    uint64 // Its number, or zero if it is derived.
	// isEnd says that its channel had come no further, at some time since the run began to fetch.
	isEnd bool
}

// ride is a run's part in the passes over its inputs. It belongs to one goroutine.
type ride struct {
	runner *Runner
	spec   *spec
	riders []*rider // By input. A derived one has none, since its stage has a pass for each reader.
	latest uint64   // The highest number of a leg that it has taken.
}

// riding is what a task knows of the passes. Its mutex guards that.
type riding struct {
	passes *passes
	// staleLegs counts those that had been begun when it last heard that its input had changed.
	staleLegs uint64
	mooting
}

// distrust has a task judge some spans again, on what is fetched from now on. The caller holds t.mu.
func (t *task) distrust(spans ...sample.Span) {
	for _, span := range spans {
		t.dirty, t.unmet = t.dirty.Add(span), t.unmet.Minus(sample.Spans{}.Add(span))
	}
	t.staleLegs, t.fresh = t.passes.begun.Load(), nil
}

// join begins the ride of a run that expects to read some span. The caller holds t.mu.
func (r *Runner) join(t *task, span sample.Span) *ride {
	all, own := &r.passes, &ride{runner: r, spec: &t.spec, riders: make([]*rider, len(t.inputs))}
	all.mu.Lock()
	defer all.mu.Unlock()
	for i, g := range t.inputs {
		if t.isDerived(g) {
			continue
		}
		id := t.channelOf(g)
		if id.isSparse = t.needsOnlyPauses() && !t.catalog.Kinds[g.Kind].OnChange; all.byChannel[id] == nil {
			all.byChannel[id] = new(pass)
		}
		p := all.byChannel[id]
		own.riders[i] = &rider{pass: p, id: id, after: t.staleLegs, joined: all.begun.Load(), left: span}
		if t.calm != nil && t.uses[i].tests {
			own.riders[i].guarded = t
		}
		p.riders = append(p.riders, own.riders[i])
	}
	return own
}

// needsOnlyPauses reports whether nothing but the long pauses in a task's hearings can bear on its alerts.
func (s *spec) needsOnlyPauses() bool {
	c := s.condition()
	isBrief := func(test plan.Test) bool { return c.QuietFor(&test) < 2*series.SparseStep }
	return s.testsOnlySilence() && len(c.Steps) == 0 && !slices.ContainsFunc(c.Tests, isBrief)
}

// leave ends it. The task's next runs take no older leg, which might lack what this one has found. The caller holds t.mu.
func (own *ride) leave(t *task) {
	t.staleLegs = max(t.staleLegs+1, own.latest) - 1
	all := &own.runner.passes
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, one := range own.riders {
		if one == nil {
			continue
		}
		one.riders = without(one.riders, one)
		if all.trim(one.pass); len(one.riders) == 0 {
			delete(all.byChannel, one.id)
		}
	}
}

// fetch gets the start of a span of each input. A stretch is nil if its span is empty, or it could not be had.
// derived is for those that are.
func (own *ride) fetch(ctx context.Context, derived fetcher, spans []sample.Span) []fetched {
	got, legs := make([]fetched, len(spans)), make([]*leg, len(spans))
	var calls sync.WaitGroup
	defer calls.Wait()
	for i, span := range spans {
		switch {
		case span.Empty():
		case own.riders[i] != nil:
			legs[i] = own.legFor(ctx, i, span)
			legs[i].job.Raise(ctx) // This comes last, so that it has all that raise has missed.
		default:
			calls.Go(func() {
				if stretch, err := derived(sched.Like(own.runner.ctx, ctx), i, span, own.runner.seen.Load()); err == nil {
					got[i] = fetched{Stretch: &stretch, values: stage.NoValues(), isEnd: true}
				}
			})
		}
	}
	for i, l := range legs {
		if l == nil {
			continue
		}
		select {
		case <-l.came:
			got[i] = own.take(own.riders[i], l, spans[i])
		case <-ctx.Done():
		}
	}
	return got
}

// raise makes the legs that it waits for as urgent as some work. Any goroutine may call it.
func (own *ride) raise(ctx context.Context) {
	own.runner.passes.mu.Lock()
	defer own.runner.passes.mu.Unlock()
	for _, one := range own.riders {
		if one != nil && one.current != nil {
			one.current.job.Raise(ctx)
		}
	}
}

// legFor returns one that has the start of a span, or is to have it.
func (own *ride) legFor(ctx context.Context, input int, span sample.Span) (chosen *leg) {
	r, one := own.runner, own.riders[input]
	r.passes.mu.Lock()
	defer r.passes.mu.Unlock()
	defer func() { one.current = chosen }()
	one.left = sample.Span{From: span.From, To: max(one.left.To, span.To)}
	// A live alert waits for no leg that is on its way through lower classes' queues, and for no other run's samples.
	class := sched.NeedOf(ctx).Class
	serves := func(l *leg) bool {
		return l.number > one.after && l.span.Has(span.From+1) && (l.class <= class || l.Stretch != nil)
	}
	if i := slices.IndexFunc(one.legs, serves); i >= 0 {
		return one.legs[i]
	}
	for _, l := range one.legs {
		if l.number == math.MaxUint64 && l.class <= class && span.From < l.span.From && l.span.From <= span.From+mostBackUp {
			l.span.From = span.From // It is yet to begin, and a front has backed up.
			return l
		}
	}
	rate := state.Rate(own.spec.catalog, own.spec.farm, one.id.Group)
	l := &leg{number: math.MaxUint64, class: class, span: span, came: make(chan struct{})}
	if class > sched.Live && r.passes.size <= keptBytes {
		l.span = one.widen(span, strideOf(max(rate, own.spec.rate/mostSteps)).usual)
	}
	one.legs = append(one.legs, l)
	ctx, l.job = sched.NewJob(sched.Like(r.ctx, ctx))
	sensors := own.spec.catalog.Kinds[one.id.Kind].Count
	weight := source.Weight(rate, l.span)
	r.work.Go(func() {
		ctx, leave := sched.Hold(ctx, weight)
		defer leave()
		r.fetchLeg(ctx, one.pass, one.id, l, sensors)
	})
	return l
}

// widen returns the span of a new leg. It has some of what other riders need, and nothing that this one can take from another leg.
func (one *rider) widen(asked sample.Span, longest sample.Time) sample.Span {
	spare := min(max(asked.Len(), detour), max(0, longest-asked.Len()))
	room := sample.Span{From: asked.From - spare, To: asked.To + spare}
	for _, l := range one.legs {
		switch {
		case l.number <= one.after:
		case l.span.To <= asked.From:
			room.From = max(room.From, l.span.To)
		default:
			room.To = min(room.To, l.span.From)
		}
	}
	wide := asked
	for _, other := range one.riders {
		if !other.left.Clip(asked).Empty() {
			wide = wide.Hull(other.left)
		}
	}
	return wide.Clip(room)
}

func (r *Runner) fetchLeg(ctx context.Context, p *pass, id channelID, l *leg, sensors int) {
	asked, isWanted := sample.Span{}, false
	sched.Do(ctx, func() {
		r.passes.mu.Lock()
		defer r.passes.mu.Unlock()
		asked, l.number = l.span, r.passes.begun.Add(1)
		isWanted = slices.ContainsFunc(p.riders, func(one *rider) bool { return one.left.From < asked.To })
	})
	// Once begun it goes first in its class, since nothing could hurry it at another edge.
	ctx = sched.By(ctx, sched.NeedOf(ctx).Class, time.Unix(0, 0))
	stretch, err := series.Stretch{}, source.ErrNotYet
	if id.isSparse && len(r.holds.Load().Good([]sample.Group{id.Group}, asked)) == 0 { // There the late samples count too.
		ctx = source.ForHearings(ctx)
	}
	if isWanted { // This has at least what the tasks had been told of when the leg got its number.
		stretch, err = r.farm.Fetch(ctx, id.Group, asked, id.forSilence, r.listed.Load())
	}
	values := stage.NoValues()
	if err == nil && len(stretch.Runs) > 0 && !id.forSilence { // No range of values shows a test of silence to be calm.
		sched.Do(ctx, func() {
			survey := stage.NewSurvey(sensors, asked.From)
			values = survey.Take(stretch.Runs, stretch.Span.To)
		})
	}
	r.passes.mu.Lock()
	defer r.passes.mu.Unlock()
	defer close(l.came)
	if l.span.To = asked.From; err == nil {
		l.span.To, l.fetched = stretch.Span.To, fetched{Stretch: &stretch, values: values, isEnd: stretch.Span.To < asked.To}
		l.size = cap(stretch.Runs) + cap(stretch.Heard)
	}
	if r.passes.size += l.size; l.span.Empty() || len(p.riders) == 0 {
		r.passes.drop(p, l)
	}
	if r.passes.size > keptBytes {
		r.passes.makeRoom()
	}
}

// drop needs all.mu held.
func (all *passes) drop(p *pass, l *leg) { p.legs, all.size = without(p.legs, l), all.size-l.size }

// makeRoom drops the oldest of the legs that no run has reached. One that is on a leg would fetch all the rest of it again at each step.
// The caller holds all.mu.
func (all *passes) makeRoom() {
	type kept struct {
		*leg
		of *pass
	}
	var spare []kept
	for _, p := range all.byChannel {
		for _, l := range p.legs {
			if l.Stretch != nil && !slices.ContainsFunc(p.riders, func(one *rider) bool { return one.current == l }) {
				spare = append(spare, kept{l, p})
			}
		}
	}
	slices.SortFunc(spare, func(a, b kept) int { return cmp.Compare(a.number, b.number) })
	for ; len(spare) > 0 && all.size > keptBytes*3/4; spare = spare[1:] {
		all.drop(spare[0].of, spare[0].leg)
	}
}

// take returns what a leg that has come has of a span.
func (own *ride) take(one *rider, l *leg, span sample.Span) fetched {
	if l.Stretch == nil {
		return fetched{}
	}
	span.To, own.latest = max(span.From, min(span.To, l.span.To)), max(own.latest, l.number)
	all := &own.runner.passes
	all.mu.Lock()
	if one.left.From = span.To; span.To >= l.span.To {
		one.current = nil
	}
	all.trim(one.pass)
	all.mu.Unlock()
	return fetched{Stretch: partOf(l.Stretch, span), values: l.values, leg: l.number, isEnd: l.isEnd && l.number > one.joined}
}

// trim drops the legs that have come, and that no rider has yet to pass. The caller holds all.mu.
func (all *passes) trim(p *pass) {
	p.legs = slices.DeleteFunc(p.legs, func(l *leg) bool {
		needs := func(one *rider) bool { return l.number > one.after && one.left.From < l.span.To }
		if l.Stretch == nil || slices.ContainsFunc(p.riders, needs) {
			return false
		}
		all.size -= l.size
		return true
	})
}

// partOf shares the stretch's runs and holes, which a run clips as it is fed.
func partOf(whole *series.Stretch, span sample.Span) *series.Stretch {
	if span == whole.Span {
		return whole
	}
	if span.Empty() {
		return &series.Stretch{Span: span}
	}
	part := *whole
	part.Span, part.Caveats, part.Heard = span, whole.Caveats.Within(span), nil
	for heard := range sample.Runs(whole.Heard) {
		if *heard = heard.Clip(span); heard.Count > 0 {
			part.Heard = heard.Append(part.Heard)
		}
	}
	return &part
}
