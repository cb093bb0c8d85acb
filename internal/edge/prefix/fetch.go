package prefix

import (
	"context"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/route"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/source"
	"github.com/windsnap/windsnap/internal/rule/stage"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// recent is how near the clock a pass must have been asked for, to go live. Sources trail it by less.
const recent = 35 * sample.Second

// A task with many turbines asks for a second or two at a time, and a read of the logs has some 20 s around its span.
// So a pass that is far behind reads readAhead at least.
const readAhead = 30 * sample.Second

// Reading is how one run of a merging task stands with one derived channel.
type Reading struct {
	_ struct{} `cbor:",toarray"`
	// Start is from when the run reads its input.
	Start sample.Time
	// Sources and Pass are those of the last stretch that it took, or zero.
	Sources, Pass uint64
}

// Admits reports whether the run can take some outputs after a time. They must be as fresh as those that it has
// had, and the same as its own steps would give.
func (r Reading) Admits(prefix *stage.Prefix, d *series.Derivation, after sample.Time) bool {
	if d.Sources != r.Sources || r.Pass == 0 {
		return false
	}
	return d.Pass == r.Pass || d.Pass > r.Pass && prefix.Agree(r.Start, d.Whole, after)
}

type fetchRequest struct {
	_       struct{} `cbor:",toarray"`
	Stage   route.StageID
	Sources uint64
	Reading Reading
	Span    sample.Span
	Seen    uint64
}

// Fetch returns a span of a derived channel, or as much of its start as has been calculated, which may be none.
// If no pass that the reading admits has it, a new one begins, with all that the ledger lists as late up to the index seen.
func (s *Stages) Fetch(ctx context.Context, id route.StageID, reading Reading, span sample.Span, seen uint64) (series.Stretch, error) {
	placed, err := s.find(id)
	if err != nil {
		return series.Stretch{}, err
	}
	return s.fetch.Call(ctx, placed.Edge, fetchRequest{Stage: id, Sources: placed.Sources, Reading: reading, Span: span, Seen: seen})
}

// find returns where a stage runs.
func (s *Stages) find(id route.StageID) (*route.Stage, error) {
	table := s.placed.Load().table
	if table == nil || table.Stages[id] == nil {
		return nil, source.ErrNotYet
	}
	return table.Stages[id], nil
}

func (s *Stages) answerFetch(ctx context.Context, request fetchRequest) (series.Stretch, error) {
	in, span := s.placed.Load().stages[request.Stage], request.Span
	if in == nil || in.sources != request.Sources {
		return series.Stretch{}, source.ErrNotYet
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	p, holesFrom := in.passFor(request.Reading, span.From), span.From
	isNew := p == nil
	if isNew {
		p = s.newPass(in, max(request.Reading.Start, span.From-in.prefix.LookBack()), request.Seen)
		in.passes, holesFrom = append(in.passes, p), p.start
	}
	if !p.live {
		err := s.workThrough(ctx, in, p, span)
		if err != nil && isNew {
			in.passes = slices.DeleteFunc(in.passes, func(other *pass) bool { return other == p })
		}
		if err != nil {
			return series.Stretch{}, err
		}
	}
	span.To = max(span.From, min(span.To, p.done))
	return in.stretch(p, span, holesFrom), nil
}

// passFor returns the pass that can give a reading its outputs after a time, or nil. One that is not
// live goes at its own reader's pace, so nobody else is given it.
func (in *instance) passFor(reading Reading, after sample.Time) *pass {
	for _, p := range slices.Backward(in.passes) {
		free := p.live || p.number == reading.Pass && !p.busy
		if free && after >= p.kept && reading.Admits(in.prefix, in.derivation(p, after), after) {
			return p
		}
	}
	return nil
}

// workThrough takes a pass that is not live through a span, as far as its channels have come. If the span is recent,
// the pass goes on to the present, and goes live. The caller holds in.mu, which this lets go of meanwhile.
func (s *Stages) workThrough(ctx context.Context, in *instance, p *pass, span sample.Span) (err error) {
	now := sample.Now()
	isRecent := span.To > now-recent
	if isRecent {
		span.To = max(span.To, now)
	}
	p.busy, p.wanted = true, span.From
	short := false
	for p.done < span.To && !short && err == nil {
		to := max(span.To, min(p.done+readAhead, now-recent))
		in.mu.Unlock()
		short, err = s.replay(ctx, in, p, to)
		in.mu.Lock()
		short = short && p.done < span.To
	}
	p.busy, p.wantedAt = false, sample.Now()
	if err == nil && (isRecent || short) && len(in.placed.Readers) > 0 {
		p.live, p.wanted = true, sample.Forever
		s.catchUp(in, p) // A channel that was short may have come further since.
	}
	return err
}

type probeRequest struct {
	Stage   route.StageID
	Reading Reading
}

// Probe returns the current value at each step of a prefix on a turbine, as a run gets them.
func (s *Stages) Probe(ctx context.Context, id route.StageID, reading Reading) ([]records.Probe, error) {
	placed, err := s.find(id)
	if err != nil {
		return nil, err
	}
	return s.probe.Call(ctx, placed.Edge, probeRequest{Stage: id, Reading: reading})
}

func (s *Stages) answerProbe(_ context.Context, request probeRequest) ([]records.Probe, error) {
	in := s.placed.Load().stages[request.Stage]
	if in == nil {
		return nil, source.ErrNotYet
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	for _, p := range slices.Backward(in.passes) {
		if p.live && request.Reading.Admits(in.prefix, in.derivation(p, p.done), p.done) {
			return p.leader.Probe(), nil
		}
	}
	return nil, source.ErrNotYet
}
