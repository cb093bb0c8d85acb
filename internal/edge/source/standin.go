package source

import (
	"context"
	"maps"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/dating"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/mesh"
	"github.com/windsnap/windsnap/internal/edge/route"
	"github.com/windsnap/windsnap/internal/edge/sched"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/codec"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// When a window's end is late, the lane's standby sends it down a passing channel of its own, between markers.
// It does so only where batches fill the span, or field samples that came on time and with no break, or switches whose gateway has gone
// beyond it. Any edge records the same of those. Until they have come, it has the gateway answered without the late holder (keep/rescue.go).
// A new primary does the same, since that takes one read of its own log, and its feeds and repairs take many of all.

// endLate is how long an end takes at most if nothing has failed: a gateway's batch, and two disks' syncs.
const endLate = 150 * sample.Millisecond

type standInRequest struct {
	_       struct{} `cbor:",toarray"`
	Turbine int
	Kinds   sample.Kinds // Of one lane.
	Span    sample.Span
	// IsPrimaryLate says that some entries may have got no further than their taker.
	IsPrimaryLate bool
}

// PullCopies returns what can be had of a span without waiting for a holder that is late. The pieces
// take no account of late samples, so they may settle nothing.
func (s *Stages) PullCopies(ctx context.Context, turbine int, kinds sample.Kinds, span sample.Span) (pieces []records.Piece, marks []records.Mark) {
	table := s.table.Load()
	if table == nil {
		return nil, nil
	}
	hasJustMoved := sample.Now()-table.View.At < sample.Second
	for _, lane := range table.Lanes[turbine] {
		request := standInRequest{Turbine: turbine, Kinds: kinds.And(lane.Kinds), Span: span, IsPrimaryLate: s.Mesh.IsLate(lane.Primary)}
		holder := lane.Standby
		if s.Mesh.IsLate(holder) || hasJustMoved && !request.IsPrimaryLate { // A new standby lacks the span's start.
			holder = lane.Primary
		}
		// If nothing has failed, the farm is short of time, and a copy would only take more.
		hasFailed := hasJustMoved && sample.Now()-span.To >= endLate || request.IsPrimaryLate || holder != lane.Standby
		if !hasFailed || !kinds.Meets(lane.Kinds) || lane.Standby == "" || s.Mesh.IsLate(holder) {
			continue
		}
		replies, _ := s.standIn.Call(ctx, holder, request) // The primary is being asked too.
		for _, reply := range replies {
			s.annotate(&reply.Piece, nil)
			s.noteCounts(&reply.Piece)
			pieces, marks = append(pieces, reply.Piece), append(marks, reply.Mark)
		}
	}
	return pieces, marks
}

func (s *Stages) answerStandIn(ctx context.Context, request standInRequest) (replies []pullReply, _ error) {
	ctx = mesh.WithoutLate(sched.As(ctx, sched.Live))
	channels, span := s.passingChannels(request), request.Span
	query := log.Query{Turbine: request.Turbine}
	for _, c := range channels {
		query.Kinds, query.Span = query.Kinds.Or(sample.KindsOf(c.group.Kind)), query.Span.Hull(c.around(span))
	}
	if len(channels) == 0 || span.Empty() {
		return nil, nil
	}
	var had []log.Entry
	var isField bool
	record := func() {
		had = s.Keeper.Local(query).Entries
		if isField = slices.ContainsFunc(had, func(e log.Entry) bool { return e.Form != log.Batch }); isField {
			replies = recordFieldEnds(ctx, channels, had, span)
		} else {
			replies = recordBatchEnds(channels, had, span)
		}
	}
	// A rescue makes strays, so it is only for what is lacking. Nothing shows that a change is.
	if !request.IsPrimaryLate || !slices.ContainsFunc(channels, func(c *channel) bool { return c.shape.OnChange }) {
		record()
	}
	lane := s.table.Load().LaneOf(channels[0].group).Kinds
	if request.IsPrimaryLate && len(replies) < len(channels) {
		s.Keeper.Rescue(ctx, request.Turbine, lane)
		record()
	}
	if isField && len(replies) == 0 {
		s.Keeper.Bypass(ctx, request.Turbine, lane) // Its gateway may be waiting for an answer.
	}
	if len(replies) == 0 {
		return nil, nil
	}
	had = slices.DeleteFunc(had, func(e log.Entry) bool { return e.Span.Clip(span).Empty() && !isNewChange(e, span) })
	if err := s.Keeper.Shelter(ctx, had, query.Kinds); err != nil {
		return nil, err
	}
	return replies, nil
}

// passingChannels makes one for each group of which a cut wants the span.
func (s *Stages) passingChannels(request standInRequest) (channels []*channel) {
	l := s.lane(request.Turbine)
	if l == nil {
		return nil
	}
	l.lock()
	defer l.unlock()
	for kind := range request.Kinds.All() {
		g := sample.Group{Turbine: request.Turbine, Kind: kind}
		if int(kind) >= len(l.table.Catalog.Kinds) || !l.cutsWant[g].Covers(request.Span) {
			continue
		}
		c := l.newChannel(g, route.Tenure{})
		c.heldFrom = sample.Forever // A standby's word holds only with a quorum in reach.
		channels = append(channels, c)
	}
	return channels
}

// isBatched reports whether batches fill a span of a kind.
func isBatched(entries []log.Entry, kind sample.KindID, span sample.Span) bool {
	var filled sample.Spans
	for i := range entries {
		if e := &entries[i]; e.Form == log.Batch && e.Flags&log.Unsent == 0 && e.Kinds.Has(kind) {
			filled = filled.Add(e.Span)
		}
	}
	return filled.Covers(span)
}

func recordBatchEnds(channels []*channel, had []log.Entry, span sample.Span) (replies []pullReply) {
	for _, c := range channels {
		if !c.shape.OnChange && isBatched(had, c.group.Kind, span) {
			stretch := c.rates.Read(had, c.shape, span, false)
			replies = c.appendWhole(replies, &stretch, span, nil)
		}
	}
	return replies
}

// recordFieldEnds gives nothing until the gateway has gone beyond the span, nor if anything bears on its clock.
func recordFieldEnds(ctx context.Context, channels []*channel, had []log.Entry, span sample.Span) (replies []pullReply) {
	isOdd := func(e log.Entry) bool {
		isLate := !dating.OnTime(e.Arrived-e.Span.From, 0) || !dating.OnTime(e.Arrived-e.Span.To, 0)
		return e.Form != log.Field || e.Timing != "" || e.Flags&^(log.Changes|log.Carry) != 0 || e.Flags == 0 && isLate
	}
	hasEnd := func(e log.Entry) bool { return e.Flags == 0 && e.Span.To >= span.To }
	if !slices.ContainsFunc(had, hasEnd) || slices.ContainsFunc(had, isOdd) || channels[0].hasDoubtfulClock() {
		return nil
	}
	var kinds []sample.KindID
	for _, c := range channels {
		kinds = append(kinds, c.group.Kind)
	}
	entries, now := byKind(had, sample.KindsOf(kinds...)), sample.Now()
	for _, c := range channels {
		switch own := entries[c.group.Kind]; {
		case c.pastThrough >= c.around(span).From:
		case !c.shape.OnChange:
			if stretch, _ := series.NewFeed(c.shape, own, span.From).Take(now, false); stretch.Span.To >= span.To {
				replies = c.appendWhole(replies, &stretch, span, own)
			}
		case slices.ContainsFunc(own, hasEnd):
			replies = c.appendSwitches(ctx, replies, span, own)
		}
	}
	return replies
}

// appendSwitches is for a report-on-change group, whose signs of life have come beyond the span. No gap would show that a change is
// missing, so it reads the others' logs too, as a new primary does. It gives nothing if they have a change that this edge has not.
func (c *channel) appendSwitches(ctx context.Context, replies []pullReply, span sample.Span, own []log.Entry) []pullReply {
	had := c.entries(ctx, span, false)
	isNews := func(e log.Entry) bool { return isNewChange(e, span) }
	if had.unsure || len(had.stale) > 0 || len(had.Away) > 1 || slices.ContainsFunc(had.OnlyElsewhere(), isNews) {
		return replies
	}
	stretch := c.readFrom(ctx, had, span, false)
	if live, _ := series.NewFeed(c.shape, had.Entries, span.From).Take(sample.Now(), false); live.Span.To < span.To || ctx.Err() != nil {
		return replies
	}
	return c.appendWhole(replies, &stretch, span, own)
}

// isNewChange reports whether an entry has changes that may bear on a span, and may not yet be on two disks.
func isNewChange(e log.Entry, span sample.Span) bool {
	return e.Flags == log.Changes && e.Arrived > span.From-dating.Tolerance
}

// hasDoubtfulClock reports whether a lane's turbine has had an offset, or has a wait for its dates.
func (l *lane) hasDoubtfulClock() (has bool) {
	l.Ledger.Read(func(farm *state.State) {
		has = len(farm.Clocks[l.turbine]) > 0 || slices.ContainsFunc(farm.Undated, func(u state.Undated) bool { return u.Group.Turbine == l.turbine })
	})
	l.lock()
	defer l.unlock()
	return has || slices.ContainsFunc(slices.Collect(maps.Values(l.waits.unreported)), func(w unreportedWait) bool { return w.Until != 0 })
}

// appendWhole sends a span through the recorder, unless there is anything to explain of it. That is the primary's job.
// It takes the entries of field samples too.
func (c *channel) appendWhole(replies []pullReply, stretch *series.Stretch, span sample.Span, field []log.Entry) []pullReply {
	p := c.partOf(stretch, span)
	piece := records.Piece{Group: c.group, Span: span, Gaps: p.gaps}
	if plain, _ := piece.WithoutTimed(); len(stretch.Holes)+len(plain.Gaps) > 0 || len(p.runs) == 0 && field == nil {
		return replies
	}
	c.lock()
	c.record(c.open(span.From), p, 0, true)
	taken, _ := c.recorder.Take(c.group, span, 0)
	c.unlock()
	if taken == nil {
		return replies
	}
	read := func(near sample.Span) series.Stretch { return c.rates.Read(field, c.shape, near, false) }
	if piece.Gaps = append(taken.Gaps, c.neighbourNotes(span, taken.Runs, read)...); len(taken.Runs) > 0 {
		piece.Data = codec.Encode(taken.Runs)
	}
	return append(replies, pullReply{Piece: piece, Mark: taken.Mark})
}
