package source

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/base/turns"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/mesh"
	"github.com/windsnap/windsnap/internal/edge/presence"
	"github.com/windsnap/windsnap/internal/edge/route"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

const (
	// unfedLag is how far behind the clock a group without a feed may be read.
	unfedLag = 2 * sample.Second
	// habitFrom is how much history a feed starts with, to learn its source's pace.
	habitFrom = 30 * sample.Second

	beatsASecond = int(time.Second / mesh.Beat)
)

// channel is one group's source stage, for one tenure. The stages' mutex guards it.
type channel struct {
	group   sample.Group
	shape   series.Shape
	rates   series.Rates
	tenure  route.Tenure
	began   time.Time
	readers []string
	hearing hearing
	reached sample.Time // The latest end of its gateways' entries.

	// feed is nil unless a task or a cut reads the group as it happens.
	feed  *series.Feed
	early series.EarlySpans // Of the entries that the feed has yet to pass.
	// served is how far anybody may have read the group, from this stage or an earlier one, beyond the feed's frontier.
	served sample.Time
	// elsewhere is the times for which other edges may have entries that this one lacks.
	elsewhere sample.Spans
	// blind says that a report-on-change group's last values may be on edges that are away: those that came by blindThrough.
	blind        bool
	blindThrough sample.Time
	carries
	// changedThrough is how far changes that landed behind a frontier, of this stage or an earlier one, may bear. A carry may hide those.
	changedThrough sample.Time
	// heldFrom is from when this edge has had a copy of every entry, as the standby. The edges that are away can't add to that.
	heldFrom sample.Time

	recording
	marks []mark
	// queued is what waits in a channel that a test has stalled.
	queued []func()
	// moved, if not nil, is closed when the channel next brings anything.
	moved chan struct{}
	data  []byte // The group's share of the entry at hand.
}

func (s *Stages) newChannel(g sample.Group, tenure route.Tenure) *channel {
	// The stage before this one got no further than its clock, or than entries that are in some log.
	takeover := sample.Now() + s.Mesh.Ahead()
	c := &channel{group: g, shape: s.table.Shape(g), rates: s.table.Rates(g), tenure: tenure, began: time.Now(), served: takeover}
	c.carrying, c.carryFrom = make(chan struct{}, 1), sample.Forever
	c.addElsewhere(sample.Span{From: -sample.Forever, To: takeover + 5*sample.Second})
	c.wanted, c.heldFrom = s.wanted[g], sample.Forever
	c.changedThrough = takeover
	if stood := s.standingBy[g.Turbine]; stood.kinds.Has(g.Kind) {
		c.heldFrom = stood.since
	}
	return c
}

// frontier returns how far the channel can be read.
func (c *channel) frontier(now sample.Time) sample.Time {
	switch {
	case c.feed != nil:
		return c.feed.Through()
	case c.needsFeed(now):
		return now - habitFrom
	}
	return now - unfedLag
}

func (c *channel) needsFeed(now sample.Time) bool {
	recent := sample.Span{From: now - habitFrom, To: sample.Forever}
	return len(c.readers) > 0 || c.wanted.Meets(recent)
}

// isAwaited reports whether anybody waits for the channel's next stretch. One that only goes to the
// recorder is otherwise moved on once a second, since a long stretch costs little more than a short one.
func (c *channel) isAwaited() bool { return len(c.readers) > 0 || len(c.marks) > 0 || c.moved != nil }

// hurry moves a channel on now, if somebody asks for more than it has brought.
func (s *Stages) hurry(c *channel, through sample.Time) {
	if c.feed != nil && c.feed.Through() < through {
		s.advance(c, sample.Now(), false)
	}
}

// goOn moves on the frontiers whose sources have fallen behind.
func (s *Stages) goOn(beat int) {
	unread := s.Backlogs.Unread()
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	farm := s.Presence.Verdict(now)
	s.endFaults()
	for id, t := range s.turbines {
		hasTurn := (beat+id)%beatsASecond == 0
		for _, c := range t.fed {
			s.waitForUnread(c, unread)
			if !hasTurn && !c.isAwaited() {
				continue
			}
			// A source that had stopped before the disturbance is not finding its way.
			stoppedBefore := farm.Lead == presence.Led && c.feed.HadStopped(farm.Calm)
			s.advance(c, sample.At(now), stoppedBefore || farm.MayGoOn && now.Sub(c.began) > presence.Settling)
		}
	}
}

// advance sends what a channel's feed has ready.
func (s *Stages) advance(c *channel, now sample.Time, goOn bool) {
	for !s.needsFreshFeed(c) {
		stretch, ok := c.feed.Take(now, goOn)
		if !ok {
			return
		}
		s.outOfReach(stretch.Holes, c.blind)
		if c.blind && c.feed.HoldsOlder(c.blindThrough) {
			mistrust(&stretch)
		}
		stretch.Early = c.early.Take(stretch.Span)
		if stops := s.unsureStops(c); stops != nil {
			stretch.Caveats = append(stretch.Caveats, c.feed.Unreported(stops, stretch.Span)...).Joined()
		}
		s.creditAdmins(c, &stretch)
		s.push(c, stretch)
		s.recordLive(c, &stretch)
		s.markPassed(c)
		c.wake()
	}
	chans.Signal(s.starting)
}

// outOfReach says of open holes that their samples may be on edges that this one can't reach: if it has no
// leader, or is blind to a report-on-change group's last values.
func (s *Stages) outOfReach(holes []series.Hole, blind bool) {
	if len(holes) == 0 || !blind && s.Ledger.Led() {
		return
	}
	for i := range holes {
		if hole := &holes[i]; hole.Open {
			hole.Unheard = !blind && !series.LostByFarm(hole.Reason)
			hole.Reason = records.EdgesAway
		}
	}
}

// whenMoved returns a channel that is closed when this one next brings anything, or has taken in what is late.
func (c *channel) whenMoved() <-chan struct{} {
	if c.moved == nil {
		c.moved = make(chan struct{})
	}
	return c.moved
}

func (c *channel) wake() {
	if c.moved != nil {
		close(c.moved)
		c.moved = nil
	}
}

// runFeeds gives a feed to each channel that tasks read, and takes it from those that need none.
func (s *Stages) runFeeds(ctx context.Context) {
	const together = 16
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.starting:
		}
		now := sample.Now()
		s.mu.Lock()
		for _, c := range s.channels(func(c *channel) bool { return c.feed != nil && (!c.needsFeed(now) || s.needsFreshFeed(c)) }) {
			s.stopFeed(c)
		}
		read := s.channels(func(c *channel) bool { return c.feed == nil && len(c.readers) > 0 })
		s.mu.Unlock()
		var work errgroup.Group
		work.SetLimit(together)
		for _, c := range read {
			work.Go(func() error {
				s.startFeed(ctx, c)
				return nil
			})
		}
		_ = work.Wait() // None fails.
		chans.Signal(s.startingRecorded)
	}
}

// runRecordedFeeds gives a feed to each channel that only a cut wants. There may be thousands, so they go one at
// a time, which leaves a processor for alerts. Every few it looks again for those that the link is waiting for.
func (s *Stages) runRecordedFeeds(ctx context.Context) {
	const few = 8
	ctx = turns.Patiently(ctx)
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.startingRecorded:
		}
		now := sample.Now()
		s.mu.Lock()
		unfed := s.channels(func(c *channel) bool { return c.feed == nil && len(c.readers) == 0 && c.needsFeed(now) })
		pulled := slices.DeleteFunc(slices.Clone(unfed), func(c *channel) bool { return c.moved == nil })
		s.mu.Unlock()
		if len(unfed) > 0 {
			chans.Signal(s.startingRecorded)
		}
		if len(pulled) > 0 {
			unfed = pulled
		}
		for _, c := range unfed[:min(few, len(unfed))] {
			s.startFeed(ctx, c)
		}
	}
}

func (s *Stages) stopFeed(c *channel) {
	t := s.turbines[c.group.Turbine]
	s.serve(c, c.feed.Through())
	s.closeTape(c)
	c.feed = nil
	t.fed = slices.DeleteFunc(t.fed, func(other *channel) bool { return other == c })
}

// serve notes that somebody has read a channel up to some time.
func (s *Stages) serve(c *channel, through sample.Time) {
	t := s.turbines[c.group.Turbine]
	c.served = max(c.served, through)
	t.served = max(t.served, through+c.shape.Closing())
}

// lacksFeed reports whether a channel still starts here, and has no feed. The caller holds s.mu.
func (s *Stages) lacksFeed(c *channel) bool { return s.channel(c.group) == c && c.feed == nil }

func (s *Stages) startFeed(ctx context.Context, c *channel) {
	s.mu.Lock()
	lacks, noted := s.lacksFeed(c), c.othersNoted
	s.mu.Unlock()
	if !lacks {
		return
	}
	began := sample.Now()
	span := sample.Span{From: began - habitFrom, To: sample.Forever}
	had := s.entries(ctx, c, span, true)
	s.addSigns(ctx, c, had, span)
	var feed *series.Feed
	s.Background.Do(ctx, func() {
		patience := series.NewFeed(c.shape, had.Entries, sample.Now()-unfedLag).Patience()
		feed = series.NewFeed(c.shape, had.Entries, sample.Now()-patience)
	})
	known := map[log.ID]bool{}
	for i := range had.Entries {
		known[had.Entries[i].ID] = true
	}

	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.lacksFeed(c) {
		return
	}
	if c.othersNoted != noted { // It may lack a change that has just come to light.
		chans.Signal(s.starting)
		return
	}
	// What arrived meanwhile is in memory, so this read doesn't wait for the disk.
	since := log.Query{Turbine: c.group.Turbine, Kinds: sample.KindsOf(c.group.Kind), Span: sample.Span{From: began - unfedLag, To: sample.Forever}, Arrived: true}
	latest := s.Keeper.Local(since).Entries
	for _, e := range latest {
		if !known[e.ID] || e.ID == (log.ID{}) {
			feed.Add(&e)
		}
	}
	c.feed = feed
	s.watchLast(c, had.Entries, latest)
	c.blind, c.blindThrough = had.unsure, min(had.staleThrough(), began)
	t := s.turbines[c.group.Turbine]
	t.fed = append(t.fed, c)
	// The frontier has jumped, and may not move again for long. An empty push tells readers how far they can now fetch.
	s.push(c, series.Stretch{Span: sample.Span{From: feed.Through(), To: feed.Through()}})
	s.advance(c, sample.Now(), false)
	c.wake()
	chans.Signal(s.recording)
}
