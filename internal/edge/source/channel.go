package source

import (
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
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

// channel is one group's source stage, for one tenure. Its lane's lock guards it.
type channel struct {
	*lane
	group   sample.Group
	shape   series.Shape
	rates   series.Rates
	tenure  route.Tenure
	began   time.Time
	readers []string
	hearing hearing
	roll    rollCall
	valued  valued
	reached sample.Time // The latest end of its gateways' entries.
	// pastThrough is up to when it is read under earlier ids, of which a feed knows nothing. An id that comes back gets a new channel.
	pastThrough sample.Time

	// feed is nil unless a task or a cut reads the group as it happens.
	feed *series.Feed
	// parked is nil unless that has gone on without its source, and some tasks may be waiting. isUnread says that the farm is behind with the source.
	parked   *series.Parked
	isUnread bool
	// Until idleUntil, a beat has nothing to do for the feed.
	idleUntil sample.Time
	watch     *series.Watch // Of the feed's entries. It is nil unless a task reads them.
	watched   sample.Time   // The last arrival that a watch has had.
	onTime    sample.Span   // In which its sources have been seen on time, since the ledger's last wait for them.
	// served is how far anybody may have read the group, from this stage or an earlier one, beyond the feed's frontier.
	served sample.Time
	// servedBeforeFeed is how far that was when the feed began.
	servedBeforeFeed sample.Time
	// elsewhere is the times for which other edges may have entries that this one lacks.
	elsewhere sample.Spans
	// blind says that a report-on-change group's last values may be on edges that are away: those that came by blindThrough.
	blind        bool
	blindThrough sample.Time
	takeover
	resending
	carries
	repairs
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

func (l *lane) newChannel(g sample.Group, tenure route.Tenure) *channel {
	// The stage before this one got no further than its clock, or than entries that are in some log.
	at := sample.Now() + l.Mesh.Ahead()
	c := &channel{lane: l, group: g, shape: l.table.Shape(g), rates: l.table.Rates(g), tenure: tenure, began: time.Now(), served: at}
	c.carrying, c.carryFrom = make(chan struct{}, 1), sample.Forever
	c.addElsewhere(sample.Span{From: -sample.Forever, To: at + 5*sample.Second})
	c.tookOverAt, c.disownedFrom = at, at
	c.wanted, c.heldFrom = l.cutsWant[g], sample.Forever
	c.changedThrough, c.eagerFrom, c.pastThrough = at, at, pastThrough(l.table, g)
	if stood := l.standingBy; stood.kinds.Has(g.Kind) {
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

// isAwaited reports whether anybody waits for the channel's next stretch. One that is lulled, or only
// goes to the recorder, is otherwise moved on once a second, since a long stretch costs little more than a short one.
func (c *channel) isAwaited(now sample.Time) bool {
	return len(c.readers) > 0 && !c.feed.IsLulled(now) || len(c.marks) > 0 || c.moved != nil
}

// hurry moves a channel on now, if somebody asks for more than it has brought.
func (c *channel) hurry(through sample.Time) {
	if c.feed != nil && c.feed.Through() < through {
		c.advance(sample.Now(), false)
	}
}

// beat gives each lane its own.
func (s *Stages) beat(number int) {
	unread, isLed := s.Backlogs.Unread(), s.Ledger.Led()
	for l := range s.each {
		if isLed {
			l.ledAt = sample.Now()
		}
		if l.endFaults(); len(l.all) > 0 {
			now := time.Now()
			l.beat(now, (number+l.turbine)%beatsASecond == 0, s.Presence.Verdict(now), unread)
		}
	}
}

// beat moves on the frontiers whose sources have fallen behind. Once a second, the lane has its turn for the rest.
func (l *lane) beat(now time.Time, hasTurn bool, farm presence.Verdict, unread mesh.Unread) {
	at := sample.At(now)
	for _, c := range l.fed {
		if at <= c.idleUntil && len(unread) == 0 && c.parked == nil && !c.isUnread {
			continue
		}
		c.waitForUnread(unread)
		if !hasTurn && (!c.isAwaited(at) || c.onlyTrails()) {
			continue
		}
		// A source that had stopped before the disturbance is not finding its way.
		stoppedBefore := farm.Lead == presence.Led && c.feed.HadStopped(farm.Calm)
		c.advance(at, stoppedBefore || farm.MayGoOn && now.Sub(c.began) > presence.Settling)
	}
	if hasTurn {
		l.flush()
		l.callRoll(now)
	}
}

// advance sends what a channel's feed has ready.
func (c *channel) advance(now sample.Time, goOn bool) {
	for !c.needsFreshFeed() {
		c.tendParked(now, goOn)
		stretch, ok := c.feed.Take(now, goOn)
		if !ok {
			if c.feed.HeardThrough() < c.feed.Through() {
				c.advanceHearings(now)
			}
			c.idleUntil = c.feed.IdleUntil()
			return
		}
		c.qualify(c.feed, &stretch)
		audience := Everybody
		if c.feed.HeardThrough() < stretch.Span.To {
			audience = AllButSilence
		}
		c.push(c.forTasks(&stretch), audience, c.leading())
		c.recordLive(&stretch)
		c.markPassed()
		c.wake()
	}
	chans.Signal(c.feedsDue)
}

// advanceHearings sends tests of silence what they have yet to get of a source whose clock is fast.
func (c *channel) advanceHearings(now sample.Time) {
	if !c.table.OnTheClock[c.group] {
		c.feed.SkipHeard(now)
	} else if stretch, ok := c.feed.TakeHeard(now); ok {
		c.qualify(c.feed, &stretch)
		c.push(c.forTasks(&stretch), OnlySilence, Only)
	}
}

// qualify adds to a feed's stretch what only the stage knows.
func (c *channel) qualify(feed *series.Feed, stretch *series.Stretch) {
	c.outOfReach(stretch.Holes, c.blind)
	if c.blind && feed.HoldsOlder(c.blindThrough) {
		mistrust(stretch, stretch.Span, series.Hole{})
	}
	if stops := c.unsureStops(); stops != nil {
		stretch.Caveats = append(stretch.Caveats, feed.Unreported(stops, stretch.Span)...).Joined()
	}
	c.weighOffsets(stretch)
}

// outOfReach says of open holes that their samples may be on edges that this one can't reach: if it has no
// leader, or is blind to a report-on-change group's last values.
func (l *lane) outOfReach(holes []series.Hole, blind bool) {
	if len(holes) == 0 || !blind && l.Ledger.Led() {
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
