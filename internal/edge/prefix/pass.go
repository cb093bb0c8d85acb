package prefix

import (
	"context"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/sched"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/rule/stage"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

const (
	// keepOutputs is how much history a pass keeps: for a task that has missed a push, and for an alert whose opening marker is on its way.
	keepOutputs = plan.Before + 15*sample.Second
	// maxLead bounds a pass's queues: a push is taken only this far beyond the slowest input.
	maxLead = 40 * sample.Second
	// idleFor is how long a pass that is not live waits for its reader's next fetch.
	idleFor = 15 * sample.Second
)

// pass is one run of a prefix over a turbine's raw channels. Its instance's mutex guards it.
type pass struct {
	number uint64
	leader *stage.Leader
	// It reads its input from start, has worked through all up to done, and has the outputs after kept.
	start, done, kept sample.Time
	// By input: how far it has been fed, and how far its channel is known to have come.
	cursors, heads []sample.Time
	holes          []series.KindHole
	timings        records.Caveats
	// seen is the ledger index whose late samples it has read. outdated is where others have come since,
	// and lost where the farm could not give it what it once had. away is the part of that which is only out of reach.
	seen                 uint64
	outdated, lost, away sample.Spans

	live bool
	// forSeals says that it only works out windows again, and that no task reads it.
	forSeals bool
	began    sample.Time
	busy     bool // Somebody is fetching its input.
	// wanted is from when a fetch needs its outputs, and wantedAt when that last asked.
	wanted, wantedAt sample.Time
}

// newPass returns a pass that is not yet among the instance's. The caller holds in.mu.
func (s *Stages) newPass(in *instance, start sample.Time, seen uint64) *pass {
	starts := slices.Repeat([]sample.Time{start}, len(in.inputs))
	return &pass{
		number: s.lastPass.Add(1), leader: stage.NewLeader(in.prefix, in.id.Turbine, start), seen: max(seen, in.seen),
		start: start, done: start, kept: start, cursors: starts, heads: slices.Clone(starts), wanted: sample.Forever,
	}
}

// feed takes the part of a raw stretch that lies beyond an input's cursor. The stretch must not start beyond that.
func (p *pass) feed(input int, kind sample.KindID, stretch *series.Stretch) {
	span := sample.Span{From: p.cursors[input], To: stretch.Span.To}
	if span.Empty() {
		return
	}
	p.cursors[input] = span.To
	for run := range sample.Runs(stretch.Runs) {
		if run.Start <= span.From {
			*run = run.Clip(span)
		}
		p.leader.Feed(run)
	}
	p.timings = p.timings.AddTimings(stretch.Caveats)
	for _, hole := range stretch.Holes {
		hole.Span = hole.Span.Clip(span)
		if !hole.Span.Empty() {
			p.noteHole(series.KindHole{Kind: kind, Hole: hole})
		}
	}
}

// noteHole adds a hole, or lengthens the one that it continues.
func (p *pass) noteHole(hole series.KindHole) {
	if series.LostByFarm(hole.Reason) {
		p.lost = p.lost.Add(hole.Span)
	}
	if hole.Reason == records.EdgesAway && p.forSeals {
		p.away = p.away.Add(hole.Span)
	}
	for i := len(p.holes) - 1; i >= max(0, len(p.holes)-len(p.cursors)); i-- {
		continued := hole
		continued.Span = sample.Span{From: p.holes[i].Span.From, To: hole.Span.From}
		if p.holes[i] == continued {
			p.holes[i].Span.To = hole.Span.To
			return
		}
	}
	p.holes = append(p.holes, hole)
}

// advance works through a pass's input as far as all of it has come, and returns that span. The caller holds in.mu.
func (in *instance) advance(p *pass) sample.Span {
	span := sample.Span{From: p.done, To: slices.Min(p.cursors)}
	if span.Empty() {
		return span
	}
	p.kept = max(p.kept, min(p.wanted, in.pin, p.done-keepOutputs-in.placed.Reach))
	if !in.guard.Do(func() { p.leader.Advance(span.To, p.kept) }) {
		return sample.Span{From: p.done, To: p.done}
	}
	p.done = span.To
	return span
}

// wholeFrom returns from when a pass has read all that the farm was given, up to some time.
func (p *pass) wholeFrom(until sample.Time) sample.Time {
	lost := p.lost.Clip(sample.Span{From: p.start, To: until})
	if len(lost) == 0 {
		return p.start
	}
	return lost[len(lost)-1].To
}

// derivation describes the outputs of a pass that follow some time, but for their holes.
func (in *instance) derivation(p *pass, after sample.Time) *series.Derivation {
	return &series.Derivation{Prefix: in.id.Prefix, Sources: in.sources, Pass: p.number, Whole: p.wholeFrom(after)}
}

// stretch returns a span of a pass's history, with its input's holes from some time on.
func (in *instance) stretch(p *pass, span sample.Span, holesFrom sample.Time) series.Stretch {
	derived := in.derivation(p, span.From)
	derived.WhyUnknown = p.leader.WhyUnknown()
	for _, hole := range p.holes {
		hole.Span = hole.Span.Clip(sample.Span{From: holesFrom, To: span.To})
		if !hole.Span.Empty() {
			derived.Holes = append(derived.Holes, hole)
		}
	}
	timings := p.timings.Within(sample.Span{From: holesFrom, To: span.To})
	return series.Stretch{Span: span, Runs: p.leader.Runs(span), Caveats: timings, Derived: derived}
}

// replay fetches one stride of a busy pass's input, no further than to, and works through it.
// It reports whether some channel has not come as far as was asked.
func (s *Stages) replay(ctx context.Context, in *instance, p *pass, to sample.Time) (short bool, err error) {
	ctx = sched.Like(ctx, ctx) // The step's turns are all due together.
	in.mu.Lock()
	cursors := slices.Clone(p.cursors)
	to, err = min(to, p.done+in.stride), in.guard.Failure
	in.mu.Unlock()
	if err != nil {
		return false, err
	}

	for i, g := range in.inputs {
		if cursors[i] >= to {
			continue
		}
		stretch, err := s.Farm.Fetch(ctx, g, sample.Span{From: cursors[i], To: to}, false, p.seen)
		if err != nil {
			return false, err
		}
		sched.Do(ctx, func() {
			in.mu.Lock()
			defer in.mu.Unlock()
			p.feed(i, g.Kind, &stretch)
			s.advance(in, p)
		})
		short = short || stretch.Span.To < to
	}
	return short, nil
}

// forget drops the passes, the windows and the history that nobody will ask for.
func (in *instance) forget(now sample.Time) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.forgetWindows(now)
	in.passes = slices.DeleteFunc(in.passes, func(p *pass) bool { return !p.live && !p.busy && now > p.wantedAt+idleFor })
	for _, p := range in.passes {
		if p.busy && !p.live {
			continue // Its reader has yet to be told of its holes.
		}
		bearing := sample.Span{From: p.kept - in.prefix.LookBack(), To: sample.Forever}
		p.outdated, p.lost = p.outdated.Clip(bearing), p.lost.Clip(bearing)
		p.timings = p.timings.Within(bearing)
		p.holes = slices.DeleteFunc(p.holes, func(h series.KindHole) bool { return h.Span.To <= p.kept })
	}
}
