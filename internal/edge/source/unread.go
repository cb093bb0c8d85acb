package source

import (
	"github.com/windsnap/windsnap/internal/edge/mesh"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// A sample that lands behind a frontier costs about twice as much as one that doesn't. A farm that went on without
// what it has itself not read would lose half its capacity just when it has too little. So frontiers wait for that.

// waitForUnread needs the lane's lock.
func (c *channel) waitForUnread(unread mesh.Unread) {
	from := unread.From(c.group)
	c.isUnread = from != sample.Forever && (!c.shape.OnChange || c.isLaneUnread(c.group, unread))
	if !c.isUnread || c.table.OnTheClock[c.group] {
		from = sample.Forever
	}
	c.feed.WaitFor(from)
}

// furthestCarry keeps the carries of a channel that has no feed well behind what is unread. It needs the lane's lock.
func (c *channel) furthestCarry(now sample.Time) sample.Time {
	if c.feed != nil {
		return c.frontier(now)
	}
	return min(now-unfedLag, c.Backlogs.Unread().From(c.group)-carryEvery)
}

// isLaneUnread goes by a lane's periodic kinds, since a gateway's signs of life also name the other lanes' switches.
func (l *lane) isLaneUnread(g sample.Group, unread mesh.Unread) bool {
	for kind := range l.table.LaneOf(g).Kinds.And(unread[g.Turbine].Kinds).All() {
		if !l.table.Catalog.Kinds[kind].OnChange {
			return true
		}
	}
	return false
}

// needsFreshFeed reports whether a new rule may need the hearing times that a channel's feed has given up,
// or that feed is outdated. It needs the lane's lock.
func (c *channel) needsFreshFeed() bool {
	return c.feed.HasWaited() && c.table.OnTheClock[c.group] || c.feed.IsOutdated()
}

// readPart returns the start of a span that is worth a piece now, if its channel is waiting for the rest, and else all of it.
// Pulls that waited for such spans would take the places of those that can be answered.
func (c *channel) readPart(span sample.Span) sample.Span {
	const shortest = 10 * sample.Second
	c.lock()
	defer c.unlock()
	through := c.readThrough(c.Backlogs.Unread())
	switch {
	case through >= min(span.To, sample.Now()-unfedLag), c.feed != nil && c.isCatchingUp(sample.Now()):
		return span
	case through < span.From+shortest:
		return sample.Span{}
	}
	return sample.Span{From: span.From, To: through}
}

// readThrough returns how far the farm has read all of a channel's sensors, or sample.Forever if it is not behind with them.
// A message may end between two sensors, and headquarters would take the second for silent.
func (c *channel) readThrough(unread mesh.Unread) sample.Time {
	through, from := sample.Forever, unread.From(c.group)
	if c.feed != nil && c.feed.IsWaiting() {
		through = c.feed.Through()
	}
	isLive := c.reached > sample.Now()-unfedLag // The backlog is then on another connection.
	if from == sample.Forever || c.shape.OnChange || c.shape.Sensors == 1 && c.feed != nil || isLive {
		return through
	}
	return min(through, max(from, c.reached)-unfedLag)
}

const brokenOffWords = "The farm was behind with this gateway when its connection broke. The gateway may have stopped, or may still have the samples."

// brokenOff gives those words to the backlogs whose connections have broken.
// They are not notSent, since their gateway may have died, and all that the farm has must go now.
func (c *channel) brokenOff() cause {
	c.lock()
	defer c.unlock()
	owed := cause{Reason: records.SourceSilent, Detail: brokenOffWords, IsRough: true}
	for _, broken := range c.Backlogs.BrokenOff(c.group.Turbine) {
		if broken.Kinds.Has(c.group.Kind) && c.isStillOwed(c.group, broken) {
			owed.Spans = owed.Spans.Add(broken.Span)
		}
	}
	return owed
}

// isStillOwed goes by the periodic kinds of a group's lane. It needs the lane's lock.
func (l *lane) isStillOwed(g sample.Group, broken mesh.BrokenOff) bool {
	var reached sample.Time
	for kind := range l.table.LaneOf(g).Kinds.And(broken.Kinds).All() {
		if c := l.channel(kind); c != nil && !c.shape.OnChange {
			reached = max(reached, c.reached, broken.Span.From)
		}
	}
	return reached != 0 && reached < broken.Span.To-unfedLag
}

// notYetSent stands in for a span that the farm can't yet speak for.
func (s *Stages) notYetSent(g sample.Group, span sample.Span, edition uint64) pullReply {
	gap := records.Gap{Span: span, Reason: notSent, Open: true}
	return pullReply{Piece: records.Piece{Group: g, Span: span, Gaps: []records.Gap{gap}}, Mark: records.Mark{By: s.Self, Edition: edition}}
}

// unreadAfter is for a time from which the farm had yet to read a gateway, at some moment of a pull.
// An open gap is pulled again and again, so it is a silence once more if the farm catches up and it is still there.
func unreadAfter(from sample.Time) cause {
	return cause{Spans: sample.Spans{}.Add(sample.Span{From: from, To: sample.Forever}), Reason: notSent, IsRough: true}
}
