package source

import (
	"cmp"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// No watch ends a wait that has run out, or whose edge has lost the lane. Snapshots wait for it, and alerts name it as input that they lack.

// provedAfter is well over how long a source must be on time, for a look to date all that it had sent before.
const provedAfter = 15 * sample.Second

// endLeftOver ends those whose sources have since got beyond them or shown their times, each after a last look. It needs the lane's lock.
func (l *lane) endLeftOver(undated []state.Undated, now sample.Time) {
	m, lookedAt := &l.dates, l.waits.lookedAt
	l.waits.lookedAt = nil
	for i := range undated {
		u := &undated[i]
		hole := records.Skip{Group: u.Group, Span: u.Hole}
		switch {
		case !l.isLeftOver(u):
			continue
		case !slices.Contains(lookedAt, hole) && u.Settled != 0:
			m.callForLook(u.Settled, now)
		case m.open == 0:
			l.reportWait(u.Group, series.Wait{Hole: u.Hole})
		}
		l.waits.lookedAt = append(l.waits.lookedAt, hole)
	}
}

func (l *lane) isLeftOver(u *state.Undated) bool {
	if _, hasChanged := l.waits.unreported[records.Skip{Group: u.Group, Span: u.Hole}]; hasChanged || u.Group.Turbine != l.turbine || u.IsMove() {
		return false
	}
	switch isUnread := u.Group.Kind == unreadKinds; {
	case isUnread && u.Backlog != "":
		return l.hasOutlivedBacklog(u)
	case isUnread:
		return l.haveAllShownTimes(u)
	}
	isWatched := func(c *channel) bool { return c != nil && stillDoubts(c.watch, u) }
	// After an import, the source shows its times under its sensors' new ids.
	isShown := slices.ContainsFunc(l.all, func(c *channel) bool {
		return l.table.Forebears(c.group).Has(u.Group.Kind) && (c.hasProved(u) || c.hasPassed(u) || waitOf(u).AwaitsOnlyALook()) && !isWatched(c) && !c.awaitsLaggard(u)
	})
	return isShown && !isWatched(l.channel(u.Group.Kind))
}

// stillDoubts reports whether a watch has a wait of its own, for some of the same samples.
func stillDoubts(w *series.Watch, u *state.Undated) bool {
	return w != nil && w.Until != 0 && w.Hole.From <= u.Arrived
}

// haveAllShownTimes is isLeftOver for kinds that no rule read, with no backlog. If their stamps went back, it holds up revisions of complete records.
// It doesn't say which kinds did, and several gateways may send them.
func (l *lane) haveAllShownTimes(u *state.Undated) bool {
	for kind := range u.Kinds.All() {
		c := l.channel(kind)
		if c == nil {
			return false
		}
		w := cmp.Or(c.watch, &l.waits.unread)
		isShown := w.DatedThrough(kind) > u.Arrived+provedAfter || c.hasPassed(u) || waitOf(u).AwaitsOnlyALook()
		if !isShown || stillDoubts(w, u) {
			return false
		}
	}
	return u.Kinds != ""
}

// hasOutlivedBacklog is isLeftOver for a backlog of kinds that no rule read. Only records wait for that.
func (l *lane) hasOutlivedBacklog(u *state.Undated) (has bool) {
	for kind := range u.Backlog.All() {
		c := l.channel(kind)
		if c == nil {
			continue
		}
		w := cmp.Or(c.watch, &l.waits.unread)
		if w.Backlog.Has(kind) || c.awaitsLaggard(u) {
			return false
		}
		has = has || w.DatedThrough(kind) > u.Arrived+provedAfter || c.hasPassed(u)
	}
	return has
}

// awaitsLaggard reports whether a wait's backlog is of a sensor that has not been heard since, or is in doubt again.
// The group's others say nothing of it, since another gateway may send those.
func (c *channel) awaitsLaggard(u *state.Undated) bool {
	sensor, found := series.Laggards(u.Laggards).Of(c.group.Kind)
	if present := c.shape.Present().Sensors; !found || !u.Backlog.Has(c.group.Kind) || present == 1 || sensor >= present {
		return false
	}
	isHeard := sensor < len(c.roll.sensors) && c.roll.sensors[sensor].last.After((u.Arrived + provedAfter).UTC())
	return !isHeard || cmp.Or(c.watch, &c.waits.unread).Backlog.Has(c.group.Kind)
}

// hasProved follows the sources of a wait, and reports whether they have since been on time for long enough.
func (c *channel) hasProved(u *state.Undated) bool {
	if c.onTime.To = 0; c.watch != nil {
		c.onTime.To = c.watch.OnTimeThrough()
	}
	if min(c.onTime.From, c.onTime.To) <= u.Arrived {
		c.onTime.From = c.onTime.To
	}
	return c.onTime.Len() >= provedAfter
}

// hasPassed reports whether a channel's source has got beyond a wait, on time or not. Records are partial for a backlog,
// so they wait no longer than it takes a source that is still heard to be live. If it is not, a watch has a doubt of its own.
func (c *channel) hasPassed(u *state.Undated) bool {
	isHeard := sample.Now()-sample.At(c.hearing.last) < provedAfter
	w := cmp.Or(c.watch, &c.waits.unread)
	got := max(c.reached, w.LiveThrough(c.group.Kind)) // A wait is in the farm's time, and a slow clock's stamps trail that.
	return got > u.Until || u.Backlog != "" && isHeard && !w.Backlog.Has(c.group.Kind) && got > u.Arrived+provedAfter
}
