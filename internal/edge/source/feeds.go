package source

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/base/turns"
	"github.com/windsnap/windsnap/internal/edge/keep"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
)

// askedTogether bounds the feeds that are started ahead of patient work, because somebody has asked for them.
const askedTogether = 4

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
		shares := s.readTogether(read)
		s.mu.Unlock()
		var work errgroup.Group
		work.SetLimit(together)
		for _, channels := range shares {
			work.Go(func() error {
				s.startFeeds(ctx, channels)
				return nil
			})
		}
		_ = work.Wait() // None fails.
		chans.Signal(s.recording)
	}
}

// readTogether splits some channels into those whose history is read at one go: a turbine's periodic ones, up to historySamples.
// The caller holds s.mu.
func (s *Stages) readTogether(channels []*channel) (shares [][]*channel) {
	var open int // The share that periodic ones join.
	var turbine int
	var samples float64
	for _, c := range channels {
		own := s.table.Rate(c.group) * habitFrom.Seconds()
		switch {
		case c.shape.OnChange:
			shares = append(shares, []*channel{c})
		case c.group.Turbine == turbine && samples+own <= historySamples:
			shares[open], samples = append(shares[open], c), samples+own
		default:
			open, turbine, samples = len(shares), c.group.Turbine, own
			shares = append(shares, []*channel{c})
		}
	}
	return shares
}

// feedFor starts a group's feed, if a cut wants it and it can't otherwise be read up to some time.
func (s *Stages) feedFor(ctx context.Context, g sample.Group, through sample.Time) {
	s.mu.Lock()
	c, now := s.channel(g), sample.Now()
	needs := c != nil && c.needsFeedForCut(now) && c.frontier(now) < through
	s.mu.Unlock()
	if !needs {
		return
	}
	if !turns.IsPatient(ctx) {
		select {
		case s.asked <- struct{}{}:
			defer func() { <-s.asked }()
		case <-ctx.Done():
			return
		}
	}
	s.startFeeds(ctx, []*channel{c})
}

// needsFeedForCut leaves out the channels that tasks read, which runFeeds sees to.
func (c *channel) needsFeedForCut(now sample.Time) bool {
	return c.feed == nil && len(c.readers) == 0 && c.needsFeed(now)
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

// startFeeds takes one of the shares of readTogether.
func (s *Stages) startFeeds(ctx context.Context, channels []*channel) {
	s.mu.Lock()
	lacks, noted := slices.ContainsFunc(channels, s.lacksFeed), channels[0].othersNoted // That is zero for all periodic ones.
	s.mu.Unlock()
	if !lacks {
		return
	}
	began := sample.Now()
	span := sample.Span{From: began - habitFrom, To: sample.Forever}
	if c := channels[0]; len(channels) == 1 {
		had := s.entries(ctx, c, span, true)
		s.addSigns(ctx, c, had, span)
		s.startFeed(ctx, c, had, began, noted)
		return
	}
	query := log.Query{Turbine: channels[0].group.Turbine, Arrived: true}
	for _, c := range channels {
		query.Kinds, query.Span = query.Kinds.Or(sample.KindsOf(c.group.Kind)), query.Span.Hull(c.around(span))
	}
	entries := byKind(s.Keeper.Gather(ctx, query).Entries, query.Kinds)
	for _, c := range channels {
		s.startFeed(ctx, c, &found{Gathered: &keep.Gathered{Found: log.Found{Entries: entries[c.group.Kind]}}}, began, noted)
	}
}

// startFeed takes a channel's history, when the read of that began, and the channel's othersNoted of then.
func (s *Stages) startFeed(ctx context.Context, c *channel, had *found, began sample.Time, noted int) {
	var feed *series.Feed
	s.Background.Do(ctx, func() {
		feed = series.NewFeed(c.shape, had.Entries, sample.Now()-unfedLag)
		if feed.Lag() > unfedLag/4 { // It must not begin ahead of its source.
			feed = series.NewFeed(c.shape, had.Entries, sample.Now()-feed.Patience())
		}
	})
	known := map[log.ID]bool{}
	for i := range had.Entries {
		known[had.Entries[i].ID] = true
	}

	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.lacksFeed(c) || ctx.Err() != nil { // If that has ended, every other edge has seemed to be away.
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
	s.push(c, &series.Stretch{Span: sample.Span{From: feed.Through(), To: feed.Through()}})
	s.advance(c, sample.Now(), false)
	c.wake()
	chans.Signal(s.recording)
}
