package source

import (
	"context"
	"time"

	"github.com/windsnap/windsnap/internal/edge/recorder"
	"github.com/windsnap/windsnap/internal/edge/sched"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/codec"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

const (
	// pullPatience is how long a pull waits for a span that is about to end.
	pullPatience = 400 * time.Millisecond
	// A pull of more than largePull samples lets others overtake it for largeWaits.
	largePull  = 16_000
	largeWaits = time.Second
	// A pull is refused if its first turn takes turnPatience. Its caller would else give up before the work was done, and ask again.
	turnPatience = 3 * time.Second
	// A pull that is not large, and begins within tailWithin of the clock, is a window's end, which is live work.
	tailWithin = 12 * sample.Second
	// A piece of up to smallPiece bytes, such as the end of a window, is compressed without waiting for a turn.
	smallPiece = 32 << 10
	// A pull reads firstRead of its span, and then goes on by what it has found, up to about pullBytes of samples.
	// The catalogue's rate doesn't bound those, since sensors may be faster than declared.
	firstRead = 2 * sample.Minute
	pullBytes = 8 << 20
	// noMarker is the reason for a span that no markers have enclosed.
	noMarker records.Reason = "marker_not_arrived"
	// notSent is the reason for one that the farm has yet to read, or whose samples' times have yet to be proved.
	notSent records.Reason = "not_arrived"
)

type pullRequest struct {
	_       struct{} `cbor:",toarray"`
	Group   sample.Group
	Span    sample.Span
	Edition uint64
	// OnlyBatched says that the turbine's field samples may be about to move.
	OnlyBatched bool
	// Through is how far the piece may go on beyond Span, with what has come by then.
	Through sample.Time
}

type pullReply struct {
	_     struct{} `cbor:",toarray"`
	Piece records.Piece
	Mark  records.Mark
	// Causes is what only the primary knows of the piece's gaps.
	Causes []cause
}

// Pull takes a span from the recorder of a group, in at least some edition, and has that edge compress it.
// The piece is of only the start of a span that has too many samples.
func (s *Stages) Pull(ctx context.Context, g sample.Group, span sample.Span, edition uint64) (records.Piece, records.Mark, error) {
	return s.PullOn(ctx, g, span, span.To, edition)
}

// PullOn is Pull, for a piece that also has what has come after the span, up to some time.
func (s *Stages) PullOn(ctx context.Context, g sample.Group, span sample.Span, through sample.Time, edition uint64) (records.Piece, records.Mark, error) {
	primary := s.primary(g)
	var dates state.DatesWait
	s.Ledger.Read(func(farm *state.State) {
		dates = farm.AwaitsDates(g, span, sample.Now())
		if through > span.To && farm.AwaitsDates(g, sample.Span{From: span.From, To: through}, sample.Now()) != dates {
			through = span.To
		}
	})
	if primary == "" {
		return records.Piece{}, records.Mark{}, ErrNotYet
	}
	unreadBefore := s.Backlogs.Unread().From(g)
	reply, err := pullReply{}, ErrNotYet
	if !dates.IsOwn {
		reply, err = s.pull.Call(ctx, primary, pullRequest{Group: g, Span: span, Edition: edition, OnlyBatched: dates.Waits, Through: through})
	}
	// Headquarters may have been told that the source is silent, and must not go on saying so once samples have come.
	if hasLateSamples := edition != 0; err != nil && dates.HasLasted && (dates.IsNew || hasLateSamples) {
		reply := s.notYetSent(g, span, edition)
		return reply.Piece, reply.Mark, nil
	}
	if err == nil {
		s.annotate(&reply.Piece, append(reply.Causes, unreadAfter(min(unreadBefore, s.Backlogs.Unread().From(g)))))
		s.noteCounts(&reply.Piece)
	}
	return reply.Piece, reply.Mark, err
}

func (s *Stages) answerPull(ctx context.Context, request pullRequest) (pullReply, error) {
	c := s.channel(request.Group)
	if c == nil || request.OnlyBatched && !c.isBatched() && !c.isDated(request.Span) && !c.isUnsent(ctx) {
		return pullReply{}, ErrNotYet
	}
	part := c.readPart(request.Span)
	if part.Empty() {
		return s.notYetSent(request.Group, request.Span, request.Edition), nil
	}
	request.Span = part
	ctx = s.classify(ctx, request)
	s.feedFor(ctx, request.Group, part.To)
	c, err := s.awaitSpan(ctx, request)
	if err != nil {
		return pullReply{}, err
	}
	if c.awaitsDates(request.Span) {
		return pullReply{}, ErrNotYet
	}
	request.Span = s.withWhatFollows(ctx, c, request)
	if s.isLarge(request) && !canBegin(ctx) {
		return pullReply{}, ErrNotYet
	}
	taken, missing := s.recorder.Take(request.Group, request.Span, request.Edition)
	if taken != nil && c.hasComeSince(taken.Gaps) {
		taken, missing = nil, sample.Spans{request.Span}
	}
	if taken == nil {
		// The recorder has dropped it, has handed it over before, or has only an earlier edition.
		request.Span.To = c.recordStart(ctx, missing, request.Span.To)
		taken, _ = s.recorder.Take(request.Group, request.Span, request.Edition)
	}
	if taken == nil {
		taken, err = c.unrecorded(request)
	}
	if err != nil {
		return pullReply{}, err
	}
	piece := records.Piece{Group: request.Group, Span: request.Span, Gaps: taken.Gaps}
	c.dropPlainSilences(&piece)
	read := func(near sample.Span) series.Stretch { return c.read(ctx, near, false) }
	c.reopenLeaps(&piece, taken.Runs, read)
	var causes []cause
	if piece.HasGaps() {
		causes = []cause{c.undatedIn(ctx, &piece), c.leaptIn(ctx, &piece), c.takenApart(ctx, &piece), c.brokenOff()}
	}
	piece.Gaps = append(piece.Gaps, c.neighbourNotes(piece.Span, taken.Runs, read)...)
	encode := func() { piece.Data = codec.Encode(taken.Runs) }
	switch {
	case len(taken.Runs) > smallPiece:
		sched.Do(ctx, encode)
	case len(taken.Runs) > 0:
		encode()
	}
	return pullReply{Piece: piece, Mark: taken.Mark, Causes: causes}, nil
}

// recordStart records spans until it has enough for one piece. It returns how far it came, or end if it did them all.
func (c *channel) recordStart(ctx context.Context, spans sample.Spans, end sample.Time) sample.Time {
	length, room := firstRead, pullBytes
	for len(spans) > 0 && ctx.Err() == nil {
		next := sample.Span{From: spans[0].From, To: spans[0].From + length}
		if room < pullBytes/2 {
			return next.From
		}
		bytes := c.recordPast(ctx, func() sample.Spans { return spans.Clip(next) })
		spans, room = spans.Minus(sample.Spans{next}), room-bytes
		length *= sample.Time(min(max(room/(bytes+1), 1), 8))
	}
	return end
}

// unrecorded stands in for a span whose markers were sent, and never came.
func (c *channel) unrecorded(request pullRequest) (*recorder.Recording, error) {
	c.lock()
	defer c.unlock()
	if !c.faulty(true) {
		return nil, ErrNotYet // They are on their way, or the stage has moved.
	}
	gap := records.Gap{Span: request.Span, Reason: noMarker, Open: true}
	return &recorder.Recording{Gaps: []records.Gap{gap}, Mark: records.Mark{By: c.Self, Edition: request.Edition}}, nil
}

// awaitSpan returns a group's channel once that has brought a span which a cut wants.
func (s *Stages) awaitSpan(ctx context.Context, request pullRequest) (*channel, error) {
	ctx, cancel := context.WithTimeout(ctx, pullPatience)
	defer cancel()
	for {
		c, moved := s.awaited(ctx, request)
		switch {
		case c == nil:
			return nil, ErrNotYet
		case moved == nil:
			return c, nil
		}
		select {
		case <-moved:
		case <-ctx.Done():
			return nil, ErrNotYet
		}
	}
}

// awaited returns a group's channel and, unless that has brought the span and the disk has it, something to wait on.
func (s *Stages) awaited(ctx context.Context, request pullRequest) (*channel, <-chan struct{}) {
	c := s.channel(request.Group)
	if c == nil {
		return nil, nil
	}
	c.lock()
	defer c.unlock()
	if c.hasEnded() {
		return nil, nil
	}
	c.hurry(request.Span.To)
	brought := c.wanted.Covers(request.Span) && c.frontier(sample.Now()) >= request.Span.To && !c.isHeldUp(request.Span.To)
	if !c.awaitsRepair(ctx, request.Edition) && brought && !c.awaitsRead(ctx, request.Span) && !c.stalled() {
		// If a power cut took samples that headquarters has, the steps would be sealed again without them, and never match.
		return c, s.Keeper.HurrySync(c.group, request.Span)
	}
	return c, c.whenMoved()
}

func (s *Stages) isLarge(request pullRequest) bool {
	table := s.table.Load()
	return table != nil && table.Rate(request.Group)*request.Span.Len().Seconds() > largePull
}

// classify gives a pull its class.
func (s *Stages) classify(ctx context.Context, request pullRequest) context.Context {
	switch now, asked := time.Now(), sched.NeedOf(ctx); {
	case s.isLarge(request):
		return ForRecords(sched.By(ctx, sched.Snapshots, asked.Due.Add(largeWaits)))
	case asked.Class == sched.Snapshots: // Its asker has said that it is a storm's bulk.
		return ForRecords(ctx)
	case sample.At(now)-request.Span.From <= tailWithin:
		return sched.By(ctx, sched.Live, now)
	case request.Edition != 0 && sample.At(now)-request.Span.To <= plan.Before+plan.After:
		// A picture is overdue, or soon will be, until these late samples have crossed.
		return ForRecords(sched.By(ctx, sched.Past, request.Span.To.UTC()))
	default:
		return ForRecords(sched.By(ctx, sched.Snapshots, asked.Due))
	}
}

// canBegin reports whether some work gets a turn within turnPatience. Its next ones then come before those of all later work.
func canBegin(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, turnPatience)
	defer cancel()
	turn, err := sched.Take(ctx)
	if err == nil {
		turn.Leave()
	}
	return err == nil
}

// Preview returns what the farm has of a span so far, for its own pages. It is no part of any record.
func (s *Stages) Preview(ctx context.Context, g sample.Group, span sample.Span) ([]records.Piece, error) {
	stretch, err := s.Fetch(ctx, g, span, false, 0)
	if err != nil || stretch.Span.Empty() {
		return nil, err
	}
	piece := records.Piece{Group: g, Span: stretch.Span, Gaps: gapsOf(stretch.Holes, stretch.Span, sample.Now())}
	if len(stretch.Runs) > 0 {
		piece.Data = codec.EncodeQuickly(stretch.Runs)
		piece.Gaps = append(append(piece.Gaps, stretch.Caveats.Notes()...), records.TimedNote(piece.Span))
	}
	return []records.Piece{piece}, nil
}
