package source

import (
	"context"

	"github.com/windsnap/windsnap/internal/sample"
)

// Most channels are read only by tasks on their own edge, which rest or doze. After each push those say what they can do without
// (series.Lull). The channel then moves on once a second, or at once with a sample that might matter, or when a task ends the lull.

// beginLull follows the last push of a step. It needs the lane's lock.
func (c *channel) beginLull() {
	if c.Lull == nil || len(c.readers) != 1 || c.feed == nil || c.parked != nil || c.isUnread || len(c.faults) > 0 {
		return
	}
	if lull := c.Lull(c.group); lull.Until > c.feed.Through() {
		c.feed.Lull(lull)
	}
}

// EndLull has a group's channel bring all that it has gathered. It never waits.
func (s *Stages) EndLull(g sample.Group) { s.roused.Put(g, 1) }

func (s *Stages) runLulls(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.roused.Wake:
		}
		for _, g := range s.roused.Take() {
			if l := s.lane(g.Turbine); l != nil {
				l.endLull(g.Kind)
			}
		}
	}
}

func (l *lane) endLull(kind sample.KindID) {
	l.lock()
	defer l.unlock()
	if c := l.channel(kind); c != nil && c.feed != nil {
		c.feed.EndLull()
		c.advance(sample.Now(), false)
	}
}

// onlyTrails reports whether a beat could only lengthen a hole that the farm itself has yet to fill. That costs far more than
// a sample does, and takes the time in which the farm would catch up. So it is done once a second.
func (c *channel) onlyTrails() bool { return c.isUnread && len(c.marks) == 0 && c.moved == nil }
