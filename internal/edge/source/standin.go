package source

import (
	"context"
	"maps"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/dating"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/route"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/codec"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// When a window's end is late, the lane's standby sends it down a passing channel of its own, between markers.
// It does so only where batches fill the span, or field samples that came on time and with no break. Any edge records the same of those.
// A new primary does the same, since that takes one read of its own log, and its feeds and repairs take many of all.

// endLate is how long an end takes at most if nothing has failed: a gateway's batch, and two disks' syncs.
const endLate = 150 * sample.Millisecond

type standInRequest struct {
	_       struct{} `cbor:",toarray"`
	Turbine int
	Kinds   sample.Kinds // Of one lane.
	Span    sample.Span
	// IsPrimaryLate says that some batches may have got no further than their taker.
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
	channels, span := s.passingChannels(request), request.Span
	query := log.Query{Turbine: request.Turbine}
	for _, c := range channels {
		query.Kinds, query.Span = query.Kinds.Or(sample.KindsOf(c.group.Kind)), query.Span.Hull(c.around(span))
	}
	if len(channels) == 0 || span.Empty() {
		return nil, nil
	}
	had := s.Keeper.Local(query).Entries
	if slices.ContainsFunc(had, func(e log.Entry) bool { return e.Form != log.Batch }) {
		replies = s.recordFieldEnds(channels, had, span)
	} else {
		if lacking := unbatched(had, query.Kinds, span); !lacking.Empty() && request.IsPrimaryLate {
			s.rescuer.Rescue(ctx, log.Query{Turbine: query.Turbine, Kinds: query.Kinds, Span: lacking})
			had = s.Keeper.Local(query).Entries
		}
		replies = recordBatchEnds(channels, had, span)
	}
	if len(replies) == 0 {
		return nil, nil
	}
	had = slices.DeleteFunc(had, func(e log.Entry) bool { return e.Span.Clip(span).Empty() })
	if err := s.rescuer.Shelter(ctx, had, query.Kinds); err != nil {
		return nil, err
	}
	return replies, nil
}

// passingChannels makes one for each periodic group of which a cut wants the span.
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
		if c := l.newChannel(g, route.Tenure{}); !c.shape.OnChange {
			channels = append(channels, c)
		}
	}
	return channels
}

// unbatched returns the part of a span, from first to last, in which some of the kinds have no batch.
func unbatched(entries []log.Entry, kinds sample.Kinds, span sample.Span) (lacking sample.Span) {
	for kind := range kinds.All() {
		var filled sample.Spans
		for i := range entries {
			if e := &entries[i]; e.Form == log.Batch && e.Flags&log.Unsent == 0 && e.Kinds.Has(kind) {
				filled = filled.Add(e.Span)
			}
		}
		for _, hole := range filled.Holes(span) {
			lacking = lacking.Hull(hole)
		}
	}
	return lacking
}

func recordBatchEnds(channels []*channel, had []log.Entry, span sample.Span) (replies []pullReply) {
	for _, c := range channels {
		if unbatched(had, sample.KindsOf(c.group.Kind), span).Empty() {
			stretch := c.rates.Read(had, c.shape, span, false)
			replies = c.appendWhole(replies, &stretch, span, nil)
		}
	}
	return replies
}

// recordFieldEnds gives nothing until the gateway has gone beyond the span, nor if anything bears on its clock.
func (s *Stages) recordFieldEnds(channels []*channel, had []log.Entry, span sample.Span) (replies []pullReply) {
	isOdd := func(e log.Entry) bool {
		return e.Form != log.Field || e.Flags != 0 || e.Timing != "" || !dating.OnTime(e.Arrived-e.Span.From, 0) || !dating.OnTime(e.Arrived-e.Span.To, 0)
	}
	hasEnd := slices.ContainsFunc(had, func(e log.Entry) bool { return e.Span.To >= span.To })
	if !hasEnd || slices.ContainsFunc(had, isOdd) || channels[0].hasDoubtfulClock() {
		return nil
	}
	var kinds []sample.KindID
	for _, c := range channels {
		kinds = append(kinds, c.group.Kind)
	}
	entries, now := byKind(had, sample.KindsOf(kinds...)), sample.Now()
	for _, c := range channels {
		own := entries[c.group.Kind]
		if stretch, _ := series.NewFeed(c.shape, own, span.From).Take(now, false); stretch.Span.To >= span.To && c.pastThrough < c.around(span).From {
			replies = c.appendWhole(replies, &stretch, span, own)
		}
	}
	return replies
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
