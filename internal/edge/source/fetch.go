package source

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/windsnap/windsnap/internal/base/turns"
	"github.com/windsnap/windsnap/internal/edge/keep"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// ErrNotYet says that a source stage can't give a span now. Ask again.
var ErrNotYet = errors.New("the source stage has not got that far")

type fetchRequest struct {
	_       struct{} `cbor:",toarray"`
	Group   sample.Group
	Span    sample.Span
	Heard   bool
	Seen    uint64
	Patient bool // It is for a snapshot, and not for an alert.
}

// Fetch returns a span of a group's channel, or as much of its start as the channel has brought, which may be none.
// It has all that the ledger lists as late up to the index seen. With heard, it has hearing times too.
func (s *Stages) Fetch(ctx context.Context, g sample.Group, span sample.Span, heard bool, seen uint64) (series.Stretch, error) {
	primary := s.primary(g)
	if primary == "" {
		return series.Stretch{}, ErrNotYet
	}
	return s.fetch.Call(ctx, primary, fetchRequest{Group: g, Span: span, Heard: heard, Seen: seen, Patient: turns.IsPatient(ctx)})
}

func (s *Stages) primary(g sample.Group) string {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.table == nil {
		return ""
	}
	return s.table.LaneOf(g).Primary
}

func (s *Stages) answerFetch(ctx context.Context, request fetchRequest) (series.Stretch, error) {
	if request.Patient {
		ctx = turns.Patiently(ctx)
	}
	s.feedFor(ctx, request.Group, request.Span.To)
	span, hasSeen := request.Span, s.awaitSeen(ctx, request.Group, request.Seen)
	s.mu.Lock()
	c := s.channel(request.Group)
	ready := c != nil && hasSeen && !s.stalled(c)
	if ready {
		s.hurry(c, span.To)
		span.To = max(span.From, min(span.To, c.frontier(sample.Now())))
		if c.feed == nil {
			s.serve(c, span.To)
		}
	}
	s.mu.Unlock()
	switch {
	case !ready:
		return series.Stretch{}, ErrNotYet
	case span.Empty():
		return series.Stretch{Span: span}, nil
	}
	return s.read(ctx, c, span, request.Heard), nil
}

// around returns the span whose entries bear on a span.
func (c *channel) around(span sample.Span) sample.Span {
	return series.Around(c.rates.Slowest(c.shape), span)
}

// entries returns those from which a span of a channel is read. It asks other edges only if they may have some.
func (s *Stages) entries(ctx context.Context, c *channel, span sample.Span, arrived bool) *found {
	query := log.Query{Turbine: c.group.Turbine, Kinds: sample.KindsOf(c.group.Kind), Span: c.around(span), Arrived: arrived}
	s.mu.Lock()
	elsewhere := c.elsewhere.Meets(query.Span)
	s.mu.Unlock()
	if !elsewhere {
		if local := s.Keeper.Local(query); len(local.Lost) == 0 {
			return &found{Gathered: local}
		}
	}
	gather := func() *found {
		had := &found{Gathered: s.Keeper.Gather(ctx, query)}
		if had.restsOn(c.shape, span) >= c.heldFrom {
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
func (s *Stages) read(ctx context.Context, c *channel, span sample.Span, heard bool) series.Stretch {
	had := s.entries(ctx, c, span, heard)
	var unheard []series.Hole
	if heard {
		unheard = lostArrivals(had.Gathered, c.group.Kind, span)
		unheard = append(unheard, unhear(had.Gathered, c.group.Kind, span)...)
		unheard = append(unheard, s.heardElsewhere(had.Gathered, span)...)
		slices.SortFunc(unheard, byStart)
	}
	s.addSigns(ctx, c, had, span)
	var stretch series.Stretch
	s.Background.Do(ctx, func() { stretch = c.rates.Read(had.Entries, c.shape, span, heard) })
	if len(stretch.Caveats) > 0 {
		s.mu.Lock()
		s.creditAdmins(c, &stretch)
		s.mu.Unlock()
	}
	if heard {
		stretch.Early = series.EarlyIn(had.Entries, span)
	}
	s.mu.Lock()
	stops := s.unsureStops(c)
	s.mu.Unlock()
	if stops != nil {
		stretch.Caveats = append(stretch.Caveats, series.Unreported(had.Entries, c.shape, stops, span)...).Joined()
	}
	stretch.Emptied = stretch.Emptied.Union(series.Emptied(had.Entries, c.group.Kind))
	for _, stale := range slices.Backward(had.stale) {
		forget(&stretch, stale)
	}
	if len(stretch.Holes) == 0 {
		stretch.Holes = unheard
		return stretch
	}
	s.mu.Lock()
	elsewhere := c.elsewhere
	s.mu.Unlock()
	var holes []series.Hole
	losses := had.Explain(c.group.Kind)
	for _, hole := range stretch.Holes {
		holes = append(holes, explain(hole, c.group.Kind, had.Gathered, losses, elsewhere)...)
	}
	s.outOfReach(holes, had.unsure)
	stretch.Holes = append(holes, unheard...)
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
func (s *Stages) heardElsewhere(had *keep.Gathered, span sample.Span) (holes []series.Hole) {
	var singly sample.Spans
	s.Ledger.Read(func(farm *state.State) { singly = farm.HeardSingly(span) })
	if len(had.Away) == 0 {
		return holes
	}
	for _, part := range singly {
		holes = append(holes, series.Hole{Span: part, Reason: records.EdgesAway, Open: true})
	}
	return holes
}

func byStart(a, b series.Hole) int { return cmp.Compare(a.Span.From, b.Span.From) }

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
		suspect := left.Clip(sample.Span{From: hole.Span.From, To: lost})
		for i := range had.Entries {
			if e := &had.Entries[i]; e.Flags&log.Unsent != 0 && e.Kinds.Has(kind) {
				suspect = suspect.Minus(sample.Spans{e.Span})
			}
		}
		blame(suspect.Minus(elsewhere.Holes(hole.Span)), had.WhyNoCopy(), len(had.Away) > 0)
	}
	blame(left, hole.Reason, hole.Open)
	slices.SortFunc(holes, byStart)
	return holes
}
