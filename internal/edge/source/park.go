package source

import (
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
)

// When a source goes quiet or falls behind, its channel gets a second frontier, which stays where the samples end.
//
//	ahead   ==========..........................>   for records, and tasks that go on by the clock
//	parked  ==========|  [backlog]=====>            for tasks that wait
//
// A backlog is late input for the first, and is reported so. But the second gives it in order, so the report spares the tasks that
// waited. Each task chooses for itself (edge/flow/waiting.go). The two become one again where they meet. This needs the lane's lock.

// tendParked sends what the parked frontier has ready. If there is none, it leaves one where the feed is about to go on.
func (c *channel) tendParked(now sample.Time, goOn bool) {
	if c.parked == nil {
		if goOn && !c.blind && c.table.Patient[c.group] {
			c.parked = c.feed.Park(now, c.isUnread)
		}
		return
	}
	if stretch, ok := c.parked.Take(now, c.feed.Through(), c.isUnread); ok {
		c.qualify(c.parked.Feed(), &stretch)
		c.push(c.forTasks(&stretch), AllButSilence, Parked)
	}
	if c.parked.Feed().Through() == c.feed.Through() {
		c.parked = nil
		c.tendParked(now, goOn)
	}
}

// unpark drops the parked frontier, if there is one. An empty push has the tasks that were waiting fetch what it had yet to give.
// Without that, they would take the next one to be parked for the same.
func (c *channel) unpark() {
	if c.parked != nil {
		c.parked = nil
		c.push(&series.Stretch{Span: sample.Span{From: c.feed.Through(), To: c.feed.Through()}}, AllButSilence, Only)
	}
}

// leading returns which frontier the feed's own is.
func (c *channel) leading() Frontier {
	if c.parked == nil {
		return Only
	}
	return Ahead
}

// spares returns who need not judge the last entry again. It is told whether the parked frontier will give that in order.
func (c *channel) spares(isInOrder bool) (spares state.Spares) {
	if isInOrder {
		spares.ParkedBy = c.tenure.Boot
	}
	spares.Silence = c.table.OnTheClock[c.group] && c.feed.IsHeardAhead(c.served)
	return spares
}
