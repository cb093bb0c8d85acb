package source

import (
	"context"
	"slices"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/edge/mesh"
	"github.com/windsnap/windsnap/internal/edge/recorder"
	"github.com/windsnap/windsnap/internal/edge/sched"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

const (
	// eagerFor is how old a window may be, and still be recorded as soon as it is wanted. An older one
	// belongs to a backlog, whose markers wait until the link has room for it.
	eagerFor = 2 * sample.Minute
	// Related streams that are recorded in advance let pulls and seals overtake them for aheadWaits.
	aheadWaits = 2 * time.Second
	// historySamples bounds one read of a window's past.
	historySamples = 500_000
	// A gap stays open for awayLimit if an edge may return with it.
	awayLimit = 24 * sample.Hour
)

// recording is a channel's dealings with the recorder.
type recording struct {
	wanted sample.Spans // By the open cuts.
	marked sample.Spans // Sent between markers, or about to be. Nothing shares it.
	// tape is the number under which live data is being recorded, or zero. tapeAt is its last marker's position.
	tape   uint64
	tapeAt sample.Time
	// reading has the reads of a window's past that are under way.
	reading []pastRead
	// eagerFrom is when the stage took over. The one before has shipped most of what is older, so that waits to be pulled.
	eagerFrom sample.Time
	// recordedThrough is the furthest that it has recorded, or is about to.
	recordedThrough sample.Time
	numbering       series.Numbering
	isNumbering     bool // The entry at hand is its newest batch.
}

type pastRead struct {
	span sample.Span
	job  *sched.Job
}

// awaitsRead reports whether some of a span is being read, and makes that as urgent as the work that asks.
func (r *recording) awaitsRead(ctx context.Context, span sample.Span) (awaits bool) {
	for _, read := range r.reading {
		if !read.span.Clip(span).Empty() {
			read.job.Raise(ctx)
			awaits = true
		}
	}
	return awaits
}

// hasRecorded reports whether the stage has recorded all that it will of a window up to some time, unless that is pulled.
func (r *recording) hasRecorded(t sample.Time) bool {
	return len(r.reading) == 0 && (t <= r.eagerFrom || r.marked.Covers(sample.Span{From: t - 1, To: t}))
}

// SetWanted tells the source stages what the open cuts want. Each opens its window at once,
// or as soon as it has taken in what the ledger had listed as late by then, at an index.
func (s *Stages) SetWanted(wanted state.Pins, lateAt uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.nextWanted, s.nextWantedAt = wanted, lateAt
	s.takeWanted()
}

// takeWanted passes that on, once the channels have been told of those spans.
func (s *Stages) takeWanted() {
	if s.nextWanted == nil || s.noted < s.nextWantedAt {
		return
	}
	s.cutsWant, s.wantedAt, s.nextWanted = s.nextWanted, s.nextWantedAt, nil
	for l := range s.each {
		l.cutsWant, l.wantedAt = s.cutsWant, s.wantedAt
		for _, c := range l.all {
			c.takeWanted()
		}
	}
}

// takeWanted needs the lane's lock. If it is too soon, the end of the channel's repair calls it again.
func (c *channel) takeWanted() {
	if c.takenIn() < c.wantedAt || slices.Equal(c.wanted, c.cutsWant[c.group]) {
		return
	}
	c.wanted = c.cutsWant[c.group]
	c.marked = c.marked.Minus(c.wanted.Holes(sample.Span{To: sample.Forever}))
	c.wake()
	chans.Signal(c.feedsDue)
	chans.Signal(c.pastDue)
}

// recordLive sends what is wanted of a stretch on to the recorder. The first part follows an opening
// marker, and the part that ends a window is followed by a closing one.
func (c *channel) recordLive(stretch *series.Stretch) {
	// A blind feed goes by the last values that it has, which may be old. Its spans are read when they are pulled.
	if len(c.wanted) == 0 || c.blind || c.mayCloseOverStrays(stretch) {
		c.closeTape()
		return
	}
	for span := range c.wanted.Within(stretch.Span) {
		if c.tapeAt != span.From {
			c.closeTape()
		}
		if c.tape == 0 {
			c.tape = c.open(span.From)
		}
		closes := !c.wanted.Meets(sample.Span{From: span.To, To: span.To + 1})
		c.record(c.tape, c.partOf(stretch, span), c.takenIn(), closes)
		c.marked.Put(span)
		c.tapeAt, c.recordedThrough = span.To, max(c.recordedThrough, span.To)
		if closes {
			c.tape = 0
		}
	}
}

// forgetBorrowed drops what may have been recorded from other edges' entries, since those can have gone with their edge.
// Headquarters would then get samples that no step is sealed with.
func (l *lane) forgetBorrowed() {
	for _, c := range l.all {
		for _, span := range c.elsewhere {
			l.recorder.Forget(c.group, span)
		}
	}
}

// mayCloseOverStrays reports whether a stretch has a hole that a piece would give as final, though other edges may have samples for it.
func (c *channel) mayCloseOverStrays(stretch *series.Stretch) bool {
	if slices.ContainsFunc(stretch.Rounded, c.elsewhere.Meets) {
		return true
	}
	return !c.shape.OnChange && slices.ContainsFunc(stretch.Holes, func(h series.Hole) bool { return h.Some && c.elsewhere.Meets(h.Span) })
}

// open sends an opening marker on a new channel to the recorder, and returns that one's number.
func (c *channel) open(position sample.Time) uint64 {
	c.lastTape++
	to := recorder.Channel{Group: c.group, Number: c.lastTape}
	marker := recorder.Marker{Opens: true, Position: position, Sent: sample.Now()}
	c.emitMarker(func() { c.recorder.Marker(to, marker) })
	return to.Number
}

// part is one span of a stretch, ready to be recorded.
type part struct {
	span   sample.Span
	runs   []byte
	gaps   []records.Gap
	digest uint64
}

func (c *channel) partOf(stretch *series.Stretch, span sample.Span) part {
	runs := clip(stretch, span)
	gaps := append(gapsOf(stretch.Holes, span, sample.Now()), silenceNotes(stretch, span)...)
	for _, emptied := range stretch.Emptied.Clip(span) {
		gaps = append(gaps, records.Note(emptied, records.Moved))
	}
	gaps = append(gaps, stretch.Caveats.Within(span).Notes()...)
	return part{span, runs, gaps, sample.Digest(runs, span)}
}

// record sends a part, and behind it a marker with its digest.
func (c *channel) record(tape uint64, p part, edition uint64, closes bool) {
	to := recorder.Channel{Group: c.group, Number: tape}
	marker := recorder.Marker{Closes: closes, Position: p.span.To, Follows: p.span.From, Digest: p.digest, Edition: edition, Sent: sample.Now()}
	if !c.stalled() && !c.faulty(true) {
		c.recorder.Data(to, p.runs, p.gaps)
		c.recorder.Marker(to, marker)
		return
	}
	c.emit(func() { c.recorder.Data(to, p.runs, p.gaps) })
	c.emitMarker(func() { c.recorder.Marker(to, marker) })
}

// closeTape ends a live recording whose window is no longer wanted, or whose stage has stopped.
func (c *channel) closeTape() {
	if c.tape == 0 {
		return
	}
	to := recorder.Channel{Group: c.group, Number: c.tape}
	marker := recorder.Marker{Closes: true, Position: c.tapeAt, Sent: sample.Now()}
	c.emitMarker(func() { c.recorder.Marker(to, marker) })
	c.tape = 0
}

func clip(stretch *series.Stretch, span sample.Span) []byte {
	if span == stretch.Span {
		return stretch.Runs
	}
	var runs sample.Builder
	runs.AddWithin(stretch.Runs, span)
	return runs.Bytes()
}

// gapsOf lists the holes in which a piece has nothing. Where only some sensors are silent, headquarters sees that itself,
// and needs a note only if that is not the source's silence.
func gapsOf(holes []series.Hole, span sample.Span, now sample.Time) (gaps []records.Gap) {
	for _, hole := range holes {
		gap := records.Gap{Span: hole.Span.Clip(span), Reason: hole.Reason, Open: hole.Open, Doubted: hole.Doubted && !hole.Some}
		away := hole.Reason == records.EdgesAway
		if gap.Span.Empty() || hole.Some && hole.Reason == records.SourceSilent {
			continue
		}
		if hole.Some && !away {
			gaps = append(gaps, records.Note(gap.Span, hole.Reason))
			continue
		}
		limit := records.SilentLimit
		if away {
			limit = awayLimit
		}
		gap.Open = gap.Open && now-gap.Span.To < limit
		gaps = append(gaps, gap)
	}
	return gaps
}

// runRecording records the part of each new window that its channel had brought before the cut, and starts its feed.
// There may be thousands, so they go one at a time. Once the recorder is crowded, all but causes wait to be pulled.
func (s *Stages) runRecording(ctx context.Context) {
	ctx = ForRecords(ctx)
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.pastDue:
		}
		unread := s.Backlogs.Unread()
		now := sample.Now()
		isBehind := func(c *channel) bool { return c.needsFeedForCut(now) || len(c.unmarked(now, unread)) > 0 }
		record := func(c *channel, waits time.Duration) {
			ctx := sched.By(ctx, sched.Snapshots, time.Now().Add(waits))
			s.feedFor(ctx, c.group, sample.Forever)
			c.recordPast(ctx, func() sample.Spans { return c.unmarked(sample.Now(), unread) })
		}
		for _, c := range s.channels(func(c *channel) bool { return len(c.marks) > 0 && isBehind(c) }) {
			if ctx.Err() == nil {
				record(c, 0)
			}
		}
		for _, c := range s.channels(func(c *channel) bool { return len(c.marks) == 0 && len(c.wanted) > 0 && isBehind(c) }) {
			if ctx.Err() == nil && !s.recorder.Crowded() {
				record(c, aheadWaits)
			}
		}
	}
}

func (c *channel) unmarked(now sample.Time, unread mesh.Unread) (spans sample.Spans) {
	recent := sample.Span{From: max(now-eagerFor, c.eagerFrom), To: min(c.frontier(now), c.readThrough(unread))}
	if len(c.wanted) == 0 || c.feed == nil && c.needsFeed(now) {
		return nil
	}
	for span := range c.wanted.Within(recent) {
		spans = append(spans, c.marked.Holes(span)...)
	}
	return spans
}

// recordPast sends spans that lie behind a channel's frontier to the recorder, from the stage's history.
// It calls choose for them with the lane's lock held, and returns the bytes of their samples.
func (c *channel) recordPast(ctx context.Context, choose func() sample.Spans) (bytes int) {
	ctx, job := sched.NewJob(ctx)
	c.lock()
	if c.hasEnded() {
		c.unlock()
		return 0
	}
	spans, edition := choose(), c.takenIn()
	step := sample.Time(historySamples / max(c.table.Rate(c.group), 1) * float64(sample.Second))
	var all sample.Span
	for _, span := range spans {
		all = all.Hull(span)
		c.marked.Put(span)
	}
	c.reading, c.recordedThrough = append(c.reading, pastRead{all, job}), max(c.recordedThrough, all.To)
	if c.feed == nil {
		c.serve(all.To)
	}
	c.unlock()

	for _, rest := range spans {
		for !rest.Empty() {
			span := sample.Span{From: rest.From, To: min(rest.To, rest.From+step)}
			had := c.entries(ctx, span, false)
			stretch := c.readFrom(ctx, had, span, false)
			var p part
			sched.Do(ctx, func() { p = c.partOf(&stretch, span) }) // Not under the lock, for which live entries wait.
			p.gaps = append(p.gaps, c.skipNotes(had.Entries, span)...)
			c.lock()
			if ctx.Err() == nil && !c.hasEnded() { // If ctx has ended, every other edge has seemed to be away.
				c.record(c.open(span.From), p, edition, true)
			}
			c.unlock()
			rest.From, bytes = span.To, bytes+len(p.runs)
		}
	}
	c.lock()
	defer c.unlock()
	done := slices.Index(c.reading, pastRead{all, job})
	c.reading = slices.Delete(c.reading, done, done+1)
	c.markPassed()
	c.wake()
	return bytes
}
