package ingest

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/net/batchproto"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

const (
	// A source that has stopped is asked again a few times, while its lane moves to other edges.
	askAgainAfter = 2 * time.Second
	askAgainTimes = 5
	// recalledPiece is the longest entry that is made of an answer. Each counts as having arrived at its end,
	// so its samples are heard at their own times again.
	recalledPiece = series.Timely
	// askAtOnce keeps an answer short, since live batches wait behind it on a slow path.
	askAtOnce = 750 * sample.Millisecond
	// longestRest keeps a gateway that once stalled from being left unasked for as long again.
	longestRest = 2 * time.Second
	// A long hole is filled in parts, the newest first: that is what open windows and rules lack.
	fillAtOnce = 15 * sample.Second
)

// refill asks a connection's gateway again for batches whose copies may all be gone.
// With one answer under way at most, and a rest after each, live batches never wait long behind old ones.
type refill struct {
	gateway *gateway
	// kinds are those that it is asking for. It takes them from known, which has all that the source has had on this connection.
	kinds   sample.Kinds
	known   atomic.Pointer[sample.Kinds]
	epoch   atomic.Uint64 // Of the last view that it was woken for.
	woken   chan struct{}
	answers chan *batchproto.Batch // Nil for one that could not be read.
	// rested is when the live batches that waited behind the last answer have had as long as it took.
	rested time.Time
	// lacking is what the farm lacked in the view lookedIn.
	lacking  sample.Spans
	lookedIn uint64
	// toldThrough is how far this connection has had batches, or has been asked for them. isQuiet says that this is a while ago.
	toldThrough atomic.Int64
	isQuiet     chan struct{}
}

func newRefill(g *gateway) *refill {
	r := &refill{gateway: g, woken: make(chan struct{}, 1), isQuiet: make(chan struct{}, 1), answers: make(chan *batchproto.Batch, 1)}
	r.known.Store(new(g.kinds))
	r.epoch.Store(g.sink.Epoch())
	return r
}

// learn takes the source's kinds in a new catalogue.
func (r *refill) learn(kinds sample.Kinds) { r.known.Store(new(r.known.Load().Or(kinds))) }

// notice wakes the refill if edges have come or gone, or if those that are away could be thought to have its source's samples.
func (r *refill) notice() {
	if sample.Now()-sample.Time(r.toldThrough.Load()) >= sample.Time(askAgainAfter) && r.gateway.sink.MayBeParted() {
		chans.Signal(r.isQuiet)
	}
	epoch := r.gateway.sink.Epoch()
	if r.epoch.Swap(epoch) != epoch {
		chans.Signal(r.woken)
	}
}

func (r *refill) run(ctx context.Context, group sample.Group) {
	g := r.gateway
	r.toldThrough.CompareAndSwap(0, int64(sample.Now()))
	for {
		r.kinds = r.known.Load().Minus(g.others())
		acked := g.window.ackedThrough()
		r.look(ctx, group)
		for _, hole := range newestFirst(r.lacking) {
			if r.fill(ctx, group, hole, acked) != nil {
				return // The connection has ended, or will at its next batch.
			}
		}
		if r.awaitChange(ctx) != nil {
			return
		}
	}
}

// awaitChange returns when edges have come or gone, and vouches for the source's silences meanwhile.
func (r *refill) awaitChange(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-r.woken:
			return nil
		case <-r.isQuiet:
			if err := r.vouchIfQuiet(ctx); err != nil {
				return err
			}
		}
	}
}

func (r *refill) vouchIfQuiet(ctx context.Context) error {
	now := sample.Now()
	quiet := sample.Span{From: sample.Time(r.toldThrough.Swap(int64(now))), To: now}
	answer, err := r.ask(ctx, sample.Span{From: quiet.From, To: quiet.From + 1})
	if err != nil || answer == nil || answer.Span.To > quiet.From {
		return err
	}
	return r.vouch(ctx, quiet)
}

func (r *refill) look(ctx context.Context, group sample.Group) {
	r.lookedIn = r.gateway.sink.Epoch()
	r.lacking = r.gateway.sink.Lacking(ctx, group)
}

// stillLacks reports whether any of a span is worth asking for. Edges that have returned since may have it all.
func (r *refill) stillLacks(ctx context.Context, group sample.Group, span sample.Span) bool {
	if r.gateway.sink.Epoch() != r.lookedIn {
		r.look(ctx, group)
	}
	return r.lacking.Meets(span)
}

func newestFirst(holes sample.Spans) (parts []sample.Span) {
	for _, hole := range slices.Backward(holes) {
		for ; !hole.Empty(); hole.To -= fillAtOnce {
			parts = append(parts, sample.Span{From: max(hole.From, hole.To-fillAtOnce), To: hole.To})
		}
	}
	return parts
}

// fill recalls a hole. It takes the end of what had been acknowledged on this connection when the hole was found, or zero.
func (r *refill) fill(ctx context.Context, group sample.Group, hole sample.Span, acked sample.Time) error {
	// It asks for the batch before the hole too. Only two answers in a row show that there was nothing between them.
	reached, inRow, emptyAnswers := hole.From-1, false, 0
	for reached < hole.To && r.stillLacks(ctx, group, sample.Span{From: reached, To: hole.To}) {
		asked := sample.Now()
		answer, err := r.ask(ctx, sample.Span{From: reached, To: min(hole.To, reached+askAtOnce)})
		if err != nil || answer == nil {
			return err
		}
		if answer.Span.To <= reached {
			if !inRow || emptyAnswers == askAgainTimes {
				return nil
			}
			emptyAnswers++
			if err := r.vouch(ctx, sample.Span{From: reached, To: asked}); err != nil {
				return err
			}
			chans.Sleep(ctx, askAgainAfter)
			continue
		}
		if inRow && answer.Before == records.SourceSilent {
			if err := r.vouch(ctx, sample.Span{From: reached, To: answer.Span.From}); err != nil {
				return err
			}
		}
		// What this connection has yet to get through is no loss, and was not heard before.
		live := acked
		if live == 0 {
			live = r.gateway.window.start()
		}
		if err := r.keep(ctx, answer, hole.Clip(sample.Span{To: live})); err != nil || answer.Span.To > live {
			return err
		}
		reached, inRow = answer.Span.To, true
	}
	return nil
}

func (r *refill) ask(ctx context.Context, span sample.Span) (*batchproto.Batch, error) {
	g := r.gateway
	chans.Sleep(ctx, time.Until(r.rested))
	began := time.Now()
	select {
	case <-ctx.Done(): // A connection that has ended is never free to write again.
		return nil, ctx.Err()
	case g.writing <- struct{}{}:
	}
	err := g.send(batchproto.Recall{Span: span, Kinds: slices.Collect(r.kinds.All())}.Append(nil))
	<-g.writing
	if err != nil {
		return nil, err
	}
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case answer := <-r.answers:
		r.rested = time.Now().Add(min(time.Since(began), longestRest))
		return answer, nil
	}
}

// vouch logs that the gateway has sent nothing for a span.
func (r *refill) vouch(ctx context.Context, span sample.Span) error {
	if span.Empty() {
		return nil
	}
	g := r.gateway
	e := log.Entry{Turbine: g.source.Turbine, Form: log.Field, Flags: log.Unsent, Arrived: span.From, Span: span, Kinds: r.kinds}
	return g.sink.Add(ctx, g.name, e, func() {})
}

// keep logs the part of an answer that lies in a span, and waits a moment for the disks, if there are two.
func (r *refill) keep(ctx context.Context, answer *batchproto.Batch, wanted sample.Span) error {
	g := r.gateway
	kept := make(chan struct{}, 1)
	kindsAt := r.kindsSpokenFor(answer)
	for rest := answer.Span.Clip(wanted); !rest.Empty(); rest.From += recalledPiece {
		span := rest.Clip(sample.Span{To: rest.From + recalledPiece})
		e := log.Entry{Turbine: g.source.Turbine, Form: log.Batch, Flags: log.Recalled, Arrived: span.To, Span: span, Timing: answer.Timing, Kinds: kindsAt(span.To)}
		if e.Kinds == "" {
			continue
		}
		if span.From == answer.Span.From {
			e.Before = answer.Before
		}
		for run := range sample.Runs(answer.Runs) {
			if part := run.Clip(span); part.Count > 0 && r.kinds.Has(run.Kind) {
				e.Data = part.Append(e.Data)
			}
		}
		last := span.To == rest.To
		onKept := func() {
			if last {
				chans.Signal(kept)
			}
		}
		if err := g.sink.Add(g.window.untilLapse(ctx), g.name, e, onKept); err != nil {
			return err
		}
		if last && g.sink.CanKeep(g.source.Turbine, r.kinds) {
			select {
			case <-kept:
			case <-time.After(replayPatience):
			case <-ctx.Done():
			}
		}
	}
	return nil
}

// kindsSpokenFor returns a look-up of the kinds of which an answer has every sample at some time.
func (r *refill) kindsSpokenFor(answer *batchproto.Batch) func(sample.Time) sample.Kinds {
	whole := log.Entry{Form: log.Batch, Span: answer.Span, Before: answer.Before, Data: answer.Runs}
	if answer.Before == "" {
		return func(sample.Time) sample.Kinds { return r.kinds }
	}
	from := map[sample.KindID]sample.Time{}
	for kind := range r.kinds.All() {
		from[kind] = series.SpeaksFrom(&whole, kind)
	}
	return func(t sample.Time) sample.Kinds {
		return sample.KindsOf(slices.DeleteFunc(slices.Collect(r.kinds.All()), func(kind sample.KindID) bool { return from[kind] >= t })...)
	}
}

// takeRecalled passes on the answer to a recall. A batch that breaks a rule is only counted,
// since to refuse it would interrupt the live ones each time that it was asked for.
func (g *gateway) takeRecalled(body []byte) error {
	if err := g.Credentials.Revoked(g.peer); err != nil {
		return batchproto.Errorf(batchproto.CodeForbidden, "%v", err)
	}
	answer, refusal := g.checkRecalled(body)
	if refusal != nil {
		g.count(refusal)
	}
	select {
	case g.refill.answers <- answer:
		return nil
	default:
		return malformed("a recalled batch was not asked for")
	}
}

func (g *gateway) checkRecalled(body []byte) (*batchproto.Batch, *batchproto.Error) {
	if len(body) == 0 {
		return new(batchproto.Batch), nil
	}
	answer, err := batchproto.ParseBatch(slices.Clone(body))
	if err != nil {
		return nil, malformed("%v", err)
	}
	alone := checker{kinds: make([]progress, len(g.checker.kinds)), rows: g.checker.rows, former: g.checker.former, leases: g.checker.leases, gone: g.checker.gone}
	for kind, p := range g.checker.kinds {
		alone.kinds[kind].each = make([]sample.Time, len(p.each))
	}
	if _, refusal := alone.check(&answer, sample.Now()); refusal != nil {
		return nil, refusal
	}
	return &answer, nil
}
