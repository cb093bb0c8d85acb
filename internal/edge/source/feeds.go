package source

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/edge/keep"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/presence"
	"github.com/windsnap/windsnap/internal/edge/sched"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/net/batchproto"
	"github.com/windsnap/windsnap/internal/sample"
)

// runFeeds gives a feed to each channel that tasks read, and takes it from those that need none.
func (s *Stages) runFeeds(ctx context.Context) {
	const together = 16
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.feedsDue:
		}
		began := time.Now()
		var shares [][]*channel
		for l := range s.each {
			shares = append(shares, l.tendFeeds(sample.At(began))...)
		}
		var work errgroup.Group
		work.SetLimit(together)
		for _, channels := range shares {
			work.Go(func() error {
				s.startFeeds(sched.By(ctx, sched.Live, began), channels) // Live alerts wait for it.
				return nil
			})
		}
		_ = work.Wait() // None fails.
		chans.Signal(s.pastDue)
	}
}

// tendFeeds stops those that are not needed. It returns the channels that tasks read and that have none,
// in shares whose history is read at one go: periodic ones, up to historySamples.
func (l *lane) tendFeeds(now sample.Time) (shares [][]*channel) {
	open, samples := -1, 0.0 // Of the share that periodic ones join.
	for _, c := range l.all {
		if c.feed != nil && (!c.needsFeed(now) || c.needsFreshFeed()) {
			c.stopFeed()
		}
		if c.feed != nil || len(c.readers) == 0 && !c.hasEndAtTakeover(now) {
			continue
		}
		own := l.table.Rate(c.group) * habitFrom.Seconds()
		switch {
		case c.shape.OnChange:
			shares = append(shares, []*channel{c})
		case open >= 0 && samples+own <= historySamples:
			shares[open], samples = append(shares[open], c), samples+own
		default:
			open, samples = len(shares), own
			shares = append(shares, []*channel{c})
		}
	}
	return shares
}

// hasEndAtTakeover reports whether a channel has just begun, at about the end of a window. That can't wait for a read of its own.
func (c *channel) hasEndAtTakeover(now sample.Time) bool {
	ends := func(window sample.Span) bool { return now-unfedLag < window.To && window.To < now+unfedLag }
	return now-sample.At(c.began) < sample.Second && slices.ContainsFunc(c.wanted, ends)
}

// feedFor starts a group's feed, if a cut wants it and it can't otherwise be read up to some time.
func (s *Stages) feedFor(ctx context.Context, g sample.Group, through sample.Time) {
	c, now := s.channel(g), sample.Now()
	if c == nil {
		return
	}
	c.lock()
	needs := c.needsFeedForCut(now) && c.frontier(now) < through
	c.unlock()
	if needs {
		s.startFeeds(ctx, []*channel{c})
	}
}

// needsFeedForCut leaves out the channels that tasks read, which runFeeds sees to.
func (c *channel) needsFeedForCut(now sample.Time) bool {
	return c.feed == nil && len(c.readers) == 0 && c.needsFeed(now)
}

func (c *channel) stopFeed() {
	c.serve(c.feed.Through())
	c.closeTape()
	c.feed, c.parked, c.watch = nil, nil, nil
	c.fed = slices.DeleteFunc(c.fed, func(other *channel) bool { return other == c })
}

// serve notes that somebody has read a channel up to some time.
func (c *channel) serve(through sample.Time) {
	c.served, c.servedHere = max(c.served, through), max(c.servedHere, through)
	c.unfedServed = max(c.unfedServed, through+c.shape.Closing())
}

// lacksFeed reports whether a channel still starts here, and has no feed. It needs the lane's lock.
func (c *channel) lacksFeed() bool { return !c.hasEnded() && c.feed == nil }

// startFeeds takes one of the shares of readTogether.
func (s *Stages) startFeeds(ctx context.Context, channels []*channel) {
	channels[0].lock()
	lacks, noted := slices.ContainsFunc(channels, (*channel).lacksFeed), channels[0].othersNoted // That is zero for all periodic ones.
	channels[0].unlock()
	if !lacks {
		return
	}
	began := sample.Now()
	span := sample.Span{From: began - habitFrom, To: sample.Forever}
	if c := channels[0]; len(channels) == 1 {
		had := c.entries(ctx, span, true)
		c.addSigns(ctx, had, span)
		c.startFeed(ctx, had, began, noted)
		return
	}
	query := log.Query{Turbine: channels[0].group.Turbine, Arrived: true, InTurn: true}
	for _, c := range channels {
		query.Kinds, query.Span = query.Kinds.Or(sample.KindsOf(c.group.Kind)), query.Span.Hull(c.around(span))
	}
	if query.Span.From > span.From-habitFrom/2 { // Its history has the margin too, and is then all in memory.
		query.Span.From = span.From
	}
	var entries map[sample.KindID][]log.Entry
	had := s.Keeper.Gather(ctx, query)
	sched.Do(ctx, func() { entries = byKind(had.Entries, query.Kinds) })
	for _, c := range channels {
		c.startFeed(ctx, &found{Gathered: &keep.Gathered{Found: log.Found{Entries: entries[c.group.Kind]}}}, began, noted)
	}
}

// isOfAWrongClock reports whether an edge took a batch before its clock was set back. A feed would leap there, and leave live samples behind.
func isOfAWrongClock(e log.Entry) bool {
	return e.Form == log.Batch && e.Span.To > sample.Now()+batchproto.MaxAhead+presence.ClockLimit
}

// startFeed takes a channel's history, when the read of that began, and the channel's othersNoted of then.
func (c *channel) startFeed(ctx context.Context, had *found, began sample.Time, noted int) {
	var feed *series.Feed
	lost := min(max(had.lostThrough(), c.pastThrough), began) // A feed would bring old values up to there, or none. A read knows better.
	had.Entries = slices.DeleteFunc(had.Entries, isOfAWrongClock)
	sched.Do(ctx, func() {
		feed = series.NewFeed(c.shape, had.Entries, max(lost, sample.Now()-unfedLag))
		if feed.Lag() > unfedLag/4 { // It must not begin ahead of its source.
			feed = series.NewFeed(c.shape, had.Entries, max(lost, sample.Now()-feed.Patience()))
		}
	})
	known := map[log.ID]bool{}
	for i := range had.Entries {
		known[had.Entries[i].ID] = true
	}

	c.lock()
	defer c.unlock()
	if !c.lacksFeed() || ctx.Err() != nil { // If that has ended, every other edge has seemed to be away.
		return
	}
	if c.othersNoted != noted { // It may lack a change that has just come to light.
		chans.Signal(c.feedsDue)
		return
	}
	// What arrived meanwhile is in memory, so this read doesn't wait for the disk.
	since := log.Query{Turbine: c.group.Turbine, Kinds: sample.KindsOf(c.group.Kind), Span: sample.Span{From: began - unfedLag, To: sample.Forever}, Arrived: true}
	latest := slices.DeleteFunc(c.Keeper.Local(since).Entries, isOfAWrongClock)
	for _, e := range latest {
		if !known[e.ID] || e.ID == (log.ID{}) {
			feed.Add(&e)
		}
	}
	c.feed, c.servedBeforeFeed = feed, c.served
	c.watchLogged(had.Entries, latest)
	c.blind, c.blindThrough = had.unsure, min(had.staleThrough(), began)
	c.fed = append(c.fed, c)
	// The frontier has jumped, and may not move again for long. An empty push tells readers how far they can now fetch.
	c.push(&series.Stretch{Span: sample.Span{From: feed.Through(), To: feed.Through()}}, Everybody, Only)
	c.advance(sample.Now(), false)
	c.wake()
	chans.Signal(c.pastDue)
}
