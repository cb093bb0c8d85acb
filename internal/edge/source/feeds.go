package source

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/base/turns"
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
		chans.Signal(s.recording)
	}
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
	s.startFeed(ctx, c)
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
	s.push(c, series.Stretch{Span: sample.Span{From: feed.Through(), To: feed.Through()}})
	s.advance(c, sample.Now(), false)
	c.wake()
	chans.Signal(s.recording)
}
