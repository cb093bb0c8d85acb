package source

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/keep"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/sched"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/sample/column"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// ErrNotYet says that a source stage can't give a span now. Ask again.
var ErrNotYet = errors.New("the source stage has not got that far")

type fetchRequest struct {
	_     struct{} `cbor:",toarray"`
	Group sample.Group
	Span  sample.Span
	Heard bool
	Seen  uint64
	// IsForFew is ForRecords or, with Heard, ForHearings. Release 0.6.0 gives all of a periodic kind either way.
	IsForFew bool
}

// Fetch returns a span of a group's channel, or as much of its start as the channel has brought, which may be none.
// It has all that the ledger lists as late up to the index seen. With heard, it has hearing times too.
func (s *Stages) Fetch(ctx context.Context, g sample.Group, span sample.Span, heard bool, seen uint64) (series.Stretch, error) {
	primary := s.primary(g)
	if primary == "" {
		return series.Stretch{}, ErrNotYet
	}
	ctx, leave := sched.Hold(ctx, Weight(s.table.Load().Rate(g), span))
	defer leave()
	if ctx.Err() != nil {
		return series.Stretch{}, ctx.Err()
	}
	return s.fetch.Call(ctx, primary, fetchRequest{Group: g, Span: span, Heard: heard, Seen: seen, IsForFew: isForRecords(ctx) || heard && isForHearings(ctx)})
}

func (s *Stages) primary(g sample.Group) string {
	if table := s.table.Load(); table != nil {
		return table.LaneOf(g).Primary
	}
	return ""
}

func (s *Stages) answerFetch(ctx context.Context, request fetchRequest) (series.Stretch, error) {
	if request.IsForFew && !request.Heard {
		ctx = ForRecords(ctx)
	}
	s.feedFor(ctx, request.Group, request.Span.To)
	span, c := request.Span, s.channel(request.Group)
	if c == nil || !c.awaitSeenAside(ctx, request.Seen) {
		return series.Stretch{}, ErrNotYet
	}
	c.lock()
	ready := !c.hasEnded() && !c.stalled() && !c.dates.overlaid.Meets(span)
	if ready {
		c.hurry(span.To)
		span.To = max(span.From, min(span.To, c.frontier(sample.Now())))
		if c.feed == nil {
			c.serve(span.To)
		} else if request.Heard {
			span.To = max(span.From, min(span.To, c.feed.HeardThrough()))
		}
	}
	c.unlock()
	switch {
	case !ready:
		return series.Stretch{}, ErrNotYet
	case span.Empty():
		return series.Stretch{Span: span}, nil
	}
	var stretch series.Stretch
	if request.IsForFew && request.Heard && !c.shape.OnChange {
		stretch = c.readHearings(ctx, span)
	} else {
		stretch = c.read(ctx, span, request.Heard)
	}
	c.lock()
	defer c.unlock()
	if c.dates.overlaid.Meets(span) {
		return series.Stretch{}, ErrNotYet
	}
	return *c.forTasks(&stretch), nil
}

// around returns the span whose entries bear on a span.
func (c *channel) around(span sample.Span) sample.Span {
	return series.Around(c.rates.Slowest(c.shape), span)
}

// entries returns those from which a span of a channel is read. It asks other edges only if they may have some.
func (c *channel) entries(ctx context.Context, span sample.Span, arrived bool) *found {
	return c.entriesIn(ctx, c.around(span), span, arrived)
}

// entriesIn is entries, from those that meet a wider span.
func (c *channel) entriesIn(ctx context.Context, wider, span sample.Span, arrived bool) *found {
	query := log.Query{Turbine: c.group.Turbine, Kinds: sample.KindsOf(c.group.Kind), Span: wider, Arrived: arrived, InTurn: true}
	had := c.ask(ctx, query, span)
	if c.shape.OnChange {
		had.Entries = c.WithOldVoids(ctx, had.Entries, query, c.group.Kind)
	}
	return had
}

// ask puts a query for a span to this edge's log, and to the others' if they may have more.
func (c *channel) ask(ctx context.Context, query log.Query, span sample.Span) *found {
	c.lock()
	elsewhere, lost, whole := c.elsewhere.Meets(query.Span), c.table.Census.LostThrough, c.table.Census.WholeAt
	isRightful := c.table.LaneOf(c.group).Rightful == c.Self
	c.unlock()
	if !elsewhere {
		if local := c.Keeper.LocalInTurn(ctx, query); len(local.Lost) == 0 {
			return &found{Gathered: local}
		}
	}
	gather := func() *found {
		had := &found{Gathered: c.Keeper.Gather(ctx, query)}
		had.NoteLost(lost)
		had.NoteWhole(whole)
		// With no quorum it can do no better, and all that it gives is judged again.
		if from := had.restsOn(c.shape, span); from >= c.heldFrom && (!isRightful || from >= had.BypassedThrough()) {
			had.Vouch()
		}
		if c.shape.OnChange {
			had.doubt(c.shape, span)
		}
		return had
	}
	had := gather()
	if len(had.stale) == 0 || had.MayLackChangesThrough() == sample.Forever {
		return had
	}
	// The entries from the carry before the span to the one after it may show that a log was at work all along.
	query.Span = sample.Span{From: query.Span.From - 2*carryEvery, To: min(query.Span.To+2*carryEvery, sample.Forever)}
	return gather()
}

// read returns a span of a channel, with the true reason for each hole.
func (c *channel) read(ctx context.Context, span sample.Span, heard bool) series.Stretch {
	if !heard && !c.shape.OnChange && c.isBatched() {
		near := sample.Span{From: span.From - series.NudgeRoom, To: span.To}
		if had := c.entriesIn(ctx, near, span, false); series.AreWholeBatches(had.Entries, c.group.Kind, near) {
			return c.readFrom(ctx, had, span, false)
		}
	}
	var had *found
	if heard {
		had = c.heardEntries(ctx, span, 0)
	} else {
		had = c.entries(ctx, span, false)
	}
	had.isForRules = !isForRecords(ctx)
	return c.readFrom(ctx, had, span, heard)
}

// readFrom is read, from the span's entries.
func (c *channel) readFrom(ctx context.Context, had *found, span sample.Span, heard bool) series.Stretch {
	return c.withPast(ctx, c.readOwn(ctx, had, span, heard), heard)
}

// readOwn returns what came under the channel's own id.
func (c *channel) readOwn(ctx context.Context, had *found, span sample.Span, heard bool) series.Stretch {
	var unheard []series.Hole
	if heard {
		unheard = lostArrivals(had.Gathered, c.group.Kind, span)
		unheard = append(unheard, unhear(had.Gathered, c.group.Kind, span)...)
		unheard = append(unheard, c.heardElsewhere(had.Gathered, span)...)
		slices.SortFunc(unheard, byStart)
	}
	c.addSigns(ctx, had, span)
	noteWeight(ctx, had.Entries)
	var stretch series.Stretch
	sched.Do(ctx, func() { stretch = c.rates.Read(had.Entries, c.shape, span, heard) })
	c.weighOffsets(&stretch)
	c.lock()
	stops := c.unsureStops()
	c.unlock()
	if stops != nil {
		stretch.Caveats = append(stretch.Caveats, series.Unreported(had.Entries, c.shape, stops, span)...).Joined()
	}
	stretch.Emptied = stretch.Emptied.Union(series.Emptied(had.Entries, c.group.Kind))
	for _, stale := range slices.Backward(had.stale) {
		forget(&stretch, stale, had.isForRules)
	}
	if len(stretch.Holes)+len(stretch.Rounded) == 0 {
		stretch.Holes = unheard
		return stretch
	}
	c.lock()
	elsewhere := c.elsewhere
	c.unlock()
	var holes []series.Hole
	losses := had.Explain(c.group.Kind)
	for i := range losses {
		losses[i].Span = withItsPauses(losses[i].Span, &stretch, c.shape)
	}
	for _, hole := range stretch.Holes {
		holes = append(holes, explain(hole, c.group.Kind, had.Gathered, losses, elsewhere)...)
	}
	c.outOfReach(holes, had.unsure)
	stretch.Holes = holes
	for _, second := range stretch.Rounded { // An edge that is away may have more samples of that time.
		parts := explain(series.Hole{Span: second, Reason: records.SourceSilent, Open: true}, c.group.Kind, had.Gathered, losses, elsewhere)
		if c.outOfReach(parts, had.unsure); slices.ContainsFunc(parts, func(h series.Hole) bool { return h.Reason == records.EdgesAway }) {
			mistrust(&stretch, second, series.Hole{})
		}
	}
	stretch.Holes = append(stretch.Holes, unheard...)
	slices.SortFunc(stretch.Holes, byStart)
	return stretch
}

// unhear keeps recalled batches from counting as heard. Where the farm has no others,
// it has lost the times of arrival, and for a test of silence that is a hole.
func unhear(had *keep.Gathered, kind sample.KindID, span sample.Span) (holes []series.Hole) {
	var recalled, others sample.Spans
	for i := range had.Entries {
		switch e := &had.Entries[i]; {
		case e.Form != log.Batch || !e.Kinds.Has(kind):
		case e.Flags&log.Recalled != 0:
			recalled, e.Arrived = recalled.Add(e.Span), sample.Forever
		default:
			others = others.Add(e.Span)
		}
	}
	for _, lost := range recalled.Minus(others).Clip(span) {
		holes = append(holes, series.Hole{Span: lost, Reason: had.WhyNoCopy(), Open: len(had.Away) > 0})
	}
	return holes
}

// heardElsewhere returns, as holes, the times without a quorum in which an edge that is away may have heard what the others did not.
func (h *host) heardElsewhere(had *keep.Gathered, span sample.Span) (holes []series.Hole) {
	var singly sample.Spans
	h.Ledger.Read(func(farm *state.State) { singly = farm.HeardSingly(span) })
	if len(had.Away) == 0 {
		return holes
	}
	for _, part := range singly {
		holes = append(holes, series.Hole{Span: part, Reason: records.EdgesAway, Open: true, OfArrivals: true})
	}
	return holes
}

func byStart(a, b series.Hole) int { return cmp.Compare(a.Span.From, b.Span.From) }

// withItsPauses returns a loss as far as its sensors' next samples, unless those are further than irregular times put them.
// The logs know only the span of the entries that they lack.
func withItsPauses(loss sample.Span, stretch *series.Stretch, shape series.Shape) sample.Span {
	const mostSpacings = 3
	whole, margin := loss, mostSpacings*shape.Period
	if shape.OnChange {
		margin = column.RestateEvery
	}
	add := func(pause sample.Span) {
		if pause.From <= loss.To && loss.To < pause.To && pause.To-margin <= loss.To {
			whole.To = max(whole.To, pause.To)
		}
		if pause.From < loss.From && loss.From <= pause.To && loss.From <= pause.From+margin {
			whole.From = min(whole.From, pause.From)
		}
	}
	for _, hole := range stretch.Holes {
		add(hole.Span)
	}
	for _, silence := range stretch.Silences {
		for _, span := range silence.Spans {
			add(span)
		}
	}
	return whole
}

// explain splits a hole into what the logs have dropped, what may have gone with its edges, and the source's own doing.
func explain(hole series.Hole, kind sample.KindID, had *keep.Gathered, losses []keep.Missing, elsewhere sample.Spans) (holes []series.Hole) {
	left := sample.Spans{hole.Span}
	blame := func(spans sample.Spans, reason records.Reason, open bool) {
		for _, span := range spans {
			holes = append(holes, series.Hole{Span: span, Reason: reason, Open: open, Some: hole.Some, Doubted: hole.Doubted})
		}
		left = left.Minus(spans)
	}
	for _, loss := range losses {
		blame(left.Clip(loss.Span), loss.Reason, loss.Reason == records.EdgesAway)
	}
	if lost := had.MayHaveLostThrough(); lost > hole.Span.From {
		suspect := left.Clip(sample.Span{From: hole.Span.From, To: lost}).Minus(unsentIn(had.Entries, kind))
		blame(suspect.Minus(elsewhere.Holes(hole.Span)), had.WhyNoCopy(), len(had.Away) > 0)
	}
	blame(left, hole.Reason, hole.Open)
	slices.SortFunc(holes, byStart)
	return holes
}
