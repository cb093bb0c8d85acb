package series

import (
	"cmp"
	"maps"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/lastvalue"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/sample/column"
)

// This file turns what the log has into the notices of package lastvalue, and back.

// AliveGap is the longest pause in a gateway's samples through which it counts as alive.
const AliveGap = lastvalue.AliveGap

// Resumed is the Value of an Affirm that comes with no report of the value.
const Resumed = 1

// Only carries have these modes.
const (
	reported Mode = 32 + iota
	lived         // From its Time to its farm time.
)

// foundAgain is for one sensor. Package lastvalue explains it.
const foundAgain Mode = 70

var modes = [...]Mode{
	lastvalue.Affirm: Affirm, lastvalue.Resume: Affirm, lastvalue.Doubt: Doubt, lastvalue.Unbind: Unbind, lastvalue.Lost: Lost,
	lastvalue.Report: reported, lastvalue.Follow: Follow, lastvalue.Unfollow: Unfollow, lastvalue.Replay: Replay, lastvalue.Lived: lived,
	lastvalue.HungUp: HungUp, lastvalue.Unread: Unread, lastvalue.Suspect: Suspect, lastvalue.Joined: Joined, lastvalue.Left: Left,
	lastvalue.Found: foundAgain,
}

func (r *Reading) origin() lastvalue.Origin {
	return lastvalue.Origin{Gateway: r.Gateway, Source: r.Source}
}

func (l *logged) notice(kind lastvalue.Kind) lastvalue.Notice {
	n := lastvalue.Notice{Kind: kind, Origin: l.origin(), Traits: l.Traits, From: l.Farm(), Time: l.Farm(), Arrived: l.arrived, Entry: l.entry, Place: l.place}
	if kind != lastvalue.Report {
		n.Leg = uint32(l.leg())
	}
	switch {
	case kind == lastvalue.Report || kind == lastvalue.Follow:
		n.Value = l.Value
	case kind == lastvalue.Lived:
		n.From = l.Time
	case kind == lastvalue.Affirm && l.Value == Resumed:
		n.Kind = lastvalue.Resume
	case kind == lastvalue.Affirm:
		n.Lag = sample.Time(l.Value) * sample.Millisecond
	default:
		n.From -= sample.Time(l.Value) * sample.Millisecond
	}
	return n
}

// NoticeOf returns the reading that logs a notice, for the first sensor. It keeps From to a millisecond.
func NoticeOf(n lastvalue.Notice) Reading { return loggedOf(&n, 0).Reading }

func loggedOf(n *lastvalue.Notice, sensor int) logged {
	r := Reading{Time: n.Time, Gateway: n.Gateway, Source: n.Source, Traits: n.Traits, Catalog: n.Leg, Sensor: uint16(sensor), Mode: modes[n.Kind]}
	switch n.Kind {
	case lastvalue.Report, lastvalue.Follow:
		r.Value = n.Value
	case lastvalue.Lived:
		r.Time, r.Offset = n.From, n.Time-n.From
	case lastvalue.Resume:
		r.Value = Resumed
	case lastvalue.Affirm:
		r.Value = float64(n.Lag / sample.Millisecond)
	case lastvalue.Replay:
	default:
		r.Value = float64((n.Time - n.From) / sample.Millisecond)
	}
	return logged{Reading: r, arrived: n.Arrived, entry: n.Entry, place: n.Place}
}

func (g *group) addNotice(l *logged) {
	i := slices.Index(modes[:], l.Mode)
	switch kind := lastvalue.Kind(i); {
	case i < 0 || !g.shape.OnChange:
	case kind > lastvalue.Report:
		g.origins.Add(l.notice(kind))
	case int(l.Sensor) < g.shape.Sensors:
		g.sensor(l.Sensor).value.Add(l.notice(kind))
	}
}

// bearsFrom returns the earliest time that a reading speaks of, once it has been added.
func (g *group) bearsFrom(r *Reading) sample.Time {
	switch {
	case g.voidsNothing(r):
		return sample.Forever
	case r.Mode == Replay:
		return r.Farm() - AliveGap
	case (r.Mode == Affirm || r.Mode == Doubt) && int(r.Sensor) < len(g.sensors):
		return r.Farm() - max(0, g.sensors[r.Sensor].value.LagAt(r.Farm()))
	}
	return r.Farm()
}

// addReport takes a change. A will says nothing of what the source has now.
func (s *sensor) addReport(l *logged) {
	s.hasWill = s.hasWill || l.isWill()
	if l.isWill() {
		return
	}
	report := l.notice(lastvalue.Report)
	if l.lags() { // Its edge could not tell that from a clock's step, and its primary could.
		report.Traits &^= lastvalue.Unguided
	}
	s.value.Add(report)
}

// SignOfLife returns the Alive notice for part of its entry's span. One with no Value is for all of that.
// With the trait Subscribed, it stands for a subscription's changes of any kind.
func SignOfLife(of lastvalue.Origin, traits lastvalue.Traits, span sample.Span) Reading {
	return Reading{Time: span.To, Value: float64(span.Len()), Gateway: of.Gateway, Source: of.Source, Traits: traits, Mode: Alive}
}

// addSign takes an Alive notice or a change.
func (g *group) addSign(e *log.Entry, r *Reading) {
	if g.voided[e.ID] || !r.isHeard() || r.Mode == Last {
		return
	}
	sign := lastvalue.Sign{Origin: r.origin(), Sent: e.Span, IsChange: r.Mode != Alive, IsWord: r.Mode == Alive && r.Traits&lastvalue.Subscribed != 0}
	switch {
	case sign.IsChange:
		sign.Sent = sample.Span{From: r.Farm() - 1, To: r.Farm() + NudgeRoom}
	case r.Value != 0:
		sign.Sent = sample.Span{From: r.Farm() - sample.Time(r.Value), To: r.Farm()}
	}
	timely := timelyFor(e.Arrived)
	switch sign.Heard[0] = sign.Sent.Clip(timely); {
	case r.lags():
		sign.Heard[1] = sample.Span{From: e.Arrived, To: e.Arrived}
	case r.Mode == Alive && r.Value == 0 && !sign.Heard[0].Empty() && sign.Sent.Len() <= column.RestateEvery+Timely: // Periodic samples go on, and the next sign joins it.
	case sign.Sent.From < timely.From: // It must meet a restatement by itself.
		sign.Heard[1] = sample.Span{From: e.Arrived, To: e.Arrived + column.RestateEvery}
	case sign.Sent.From >= timely.To:
		sign.Heard[1] = sample.Span{From: timely.To - 1, To: timely.To}
	}
	// A fast clock's sign takes the frontier beyond its arrival, and the next would join it too late for a restatement there.
	if sign.Sent.To > timely.To && !sign.IsChange && !r.lags() {
		sign.Heard[1] = sign.Heard[1].Hull(sample.Span{From: timely.To - 1, To: min(sign.Sent.To, timely.To+column.RestateEvery)})
	}
	if r.isWill() {
		sign.Source = 0
	}
	g.origins.AddSign(sign)
	if !sign.IsChange {
		g.clockOf(sign.Origin).note(e)
		g.clockOf(lastvalue.Origin{Gateway: r.Gateway}).note(e)
	}
}

// clockOf returns what an origin's signs of life show of its clock.
func (g *group) clockOf(o lastvalue.Origin) *clock {
	if g.clocks == nil {
		g.clocks = map[lastvalue.Origin]*clock{}
	}
	if g.clocks[o] == nil {
		g.clocks[o] = new(clock)
	}
	return g.clocks[o]
}

// forgetNotices drops those that don't bear on the time after t.
func (g *group) forgetNotices(t sample.Time) {
	oldestDoubt := t
	for i := range g.sensors {
		s := &g.sensors[i]
		s.value.Forget(t, s.dropOldWills(t), &g.origins)
		for _, n := range s.value.Notices() {
			if n.Kind == lastvalue.Doubt {
				oldestDoubt = min(oldestDoubt, n.Time)
			}
		}
	}
	g.origins.Forget(t, oldestDoubt)
	g.origins.DropSources(t, g.hasValueOf)
	maps.DeleteFunc(g.clocks, func(o lastvalue.Origin, c *clock) bool { return o.Source != 0 && c.newest < t && !g.hasValueOf(o) })
}

func (g *group) hasValueOf(o lastvalue.Origin) bool {
	for i := range g.sensors {
		if slices.ContainsFunc(g.sensors[i].kept, func(l logged) bool { return l.origin() == o }) || g.sensors[i].value.HasReportOf(o) {
			return true
		}
	}
	return false
}

// SignsFrom returns from when a read of a report-on-change group needs the signs of life, since a pause in them
// bears on all later times. It takes the read's other entries, and where their span begins. With no field values in those, no sign matters.
func SignsFrom(had []log.Entry, kind sample.KindID, begins sample.Time) (from sample.Time, matter bool) {
	carried, first := sample.Time(0), sample.Forever
	for i := range had {
		switch e := &had[i]; {
		case e.Form != log.Field || !e.Kinds.Has(kind) || e.ID == (log.ID{}):
		case e.Flags&log.Carry != 0 && e.Span.To <= begins+AliveGap:
			carried = max(carried, e.Span.To)
		case e.Flags&log.Changes != 0:
			first = min(first, e.Arrived)
		}
	}
	from = cmp.Or(carried, first)
	return from - AliveGap, from != sample.Forever
}

// Bridge returns an entry which says that no origin of some others paused in a span. It is for one whose signs the farm no longer has.
func Bridge(had []log.Entry, shape Shape, span sample.Span) log.Entry {
	var body []byte
	for _, n := range gather(had, shape).origins.Bridge(span) {
		body = appendCarried(body, loggedOf(&n, 0))
	}
	return unlogged(shape, span.To, body)
}
