package course

import (
	"cmp"

	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

const (
	// furthestBack bounds a first reading, as of an alert that has been active for months.
	furthestBack = state.LateLimit
	// mostUnread bounds a curve's list. Beyond that, the oldest become one.
	mostUnread = 8
)

// draft is one curve while it is being read. It does no I/O.
type draft struct {
	scale
	id    records.AlertID
	alert *state.Alert
	was   state.Following
	old   records.Curve

	onset sample.Time
	// lacksOnset says that the farm has never had all the input that would show one.
	lacksOnset bool

	span  sample.Span  // What it will cover, if its input has come that far.
	again sample.Spans // The whole steps of old that are read afresh.
	todo  sample.Spans // Those, and what is new. While the onset is read, it is leadUp.

	fresh        steps
	members      map[int]records.TestedValue // The last value of each.
	unread, away sample.Spans
	// accounted is where some tested value held, or the farm has lost the input. In the rest of todo, the sources gave nothing good to test.
	accounted sample.Spans
	// gaps is where some sensor that it tests had no sample, and lost where that may be the farm's doing.
	gaps, lost sample.Spans
}

func newDraft(id records.AlertID, alert *state.Alert, was state.Following, cond *plan.Condition) *draft {
	d := &draft{scale: scale{cond, alert.Severity}, id: id, alert: alert, was: was, members: map[int]records.TestedValue{}}
	if alert.Course != nil {
		d.old = alert.Course.Curve
	}
	d.lacksOnset = was.ReadAt == 0 || d.old.Unread.Meets(sample.Span{To: d.old.Span.From})
	if d.onset = d.old.Onset; d.isSilence() {
		d.onset = alert.SilentSince
	}
	return d
}

// isSilence reports whether the alert has no tested value.
func (d *draft) isSilence() bool { return d.alert.SilentSince != 0 || d.SilentAt(d.severity) }

// holds is how long a tested value counts for.
func (d *draft) holds() sample.Time { return plan.StaleAfter(d.Read) }

// outdated returns the times whose values may have changed since the curve was read.
func (d *draft) outdated() (spans sample.Spans) {
	for _, stale := range d.was.Stale {
		spans.Put(sample.Span{From: stale.Span.From, To: min(stale.Span.To, sample.Forever/2) + d.LookBack()})
	}
	return spans.Union(d.was.Away)
}

// leadUp is the input that the onset rests on.
func (d *draft) leadUp() sample.Span {
	return sample.Span{From: d.alert.Time - d.WarmUp(), To: d.alert.Time}
}

// needsOnset reports whether that must be read.
func (d *draft) needsOnset() bool {
	return !d.isSilence() && (d.was.ReadAt == 0 || d.outdated().Meets(d.leadUp()))
}

// takeOnset takes the one that leadUp has shown, or zero. The log may have dropped that of an earlier reading.
func (d *draft) takeOnset(read sample.Time) {
	d.onset = cmp.Or(read, d.onset)
	d.lacksOnset, d.unread = d.lacksOnset && d.onset == 0 && len(d.unread) > 0, nil
}

// plan works out what to read, once the onset is known.
func (d *draft) plan(now sample.Time) {
	d.span = sample.Span{From: d.alert.Time - 1, To: max(d.alert.Time, now-settled)}
	if d.onset != 0 {
		d.span.From = d.onset - 1
	}
	if d.alert.Cleared != 0 {
		d.span.To = max(d.alert.Time, min(d.alert.Cleared, now))
	}
	if d.isSilence() {
		d.old = records.Curve{}
		return
	}
	if d.was.ReadAt == 0 || d.span.From != d.old.Span.From {
		d.old = records.Curve{Span: sample.Span{From: d.span.From, To: max(d.span.From, d.span.To-furthestBack)}}
		d.old.Unread = d.old.Unread.Add(d.old.Span)
	}
	d.fresh = steps{d.scale, stepFor(d.span, d.old.Step), map[sample.Time]records.Point{}}
	outdated := d.outdated().Clip(d.old.Span).Add(sample.Span{From: d.span.To, To: d.old.Span.To}) // Its end may have moved back.
	for _, span := range outdated {
		d.again.Put(widened(sample.Span{From: span.From - 1, To: span.To}, d.fresh.step))
	}
	d.todo = d.again.Add(sample.Span{From: d.old.Span.To, To: d.span.To}).Clip(d.span)
}

// see takes a tested value of the alert's key.
func (d *draft) see(member int, t sample.Time, value float64) {
	if d.account(sample.Span{From: t - 1, To: t}); !d.span.Has(t) {
		return
	}
	if t >= d.members[member].Time {
		d.members[member] = records.TestedValue{Time: t, Value: value}
	}
	if d.todo.Meets(sample.Span{From: t - 1, To: t}) {
		d.fresh.add(records.Point{At: t, Low: value, High: value})
	}
}

func (d *draft) account(span sample.Span) {
	span.To += d.holds()
	if n := len(d.accounted) - 1; n >= 0 && d.accounted[n].From <= span.From && span.From <= d.accounted[n].To { // As nearly every value does.
		d.accounted[n].To = max(d.accounted[n].To, span.To)
		return
	}
	d.accounted.Put(span)
}

// untested returns where a worse value may lie because samples were missing or bad. A gate may have been closed instead,
// so under one only a gap counts. A gap in one member of a group counts though the others are tested.
func (d *draft) untested() sample.Spans {
	if !d.HasWorst(d.severity) {
		return nil
	}
	untested, gaps := d.todo.Minus(d.accounted), d.gaps.Minus(d.lost)
	if len(d.While) > 0 {
		untested = untested.Minus(untested.Minus(gaps))
	}
	if d.alert.Key.Sensor == 0 {
		untested = untested.Union(d.todo.Minus(d.todo.Minus(gaps)))
	}
	return untested
}

// noteGap takes one of a sensor, whose turbine has a part in the alerts of some place.
func (d *draft) noteGap(sensor, place plan.Key, gap sample.Span) {
	if d.alert.Key == sensor || d.alert.Key == place {
		d.gaps.Put(gap)
	}
}

// noteHole takes a hole in the input.
func (d *draft) noteHole(hole series.Hole) {
	if !series.LostByFarm(hole.Reason) || hole.Span.Empty() {
		return
	}
	d.account(hole.Span)
	d.lost.Put(sample.Span{From: hole.Span.From, To: hole.Span.To + d.holds()})
	lacking := d.todo.Clip(hole.Span)
	if d.unread = d.unread.Union(lacking); hole.Open {
		d.away = d.away.Union(d.todo.Clip(sample.Span{From: hole.Span.From, To: hole.Span.To + d.LookBack()}))
	}
}

// finish returns the curve, given how far the input had come. It reports false if that is short of what the old one has.
func (d *draft) finish(reached sample.Time, seen uint64) (state.ReadCurve, bool) {
	read := state.ReadCurve{Alert: d.id, After: d.was.ReadAt, Seen: seen, Away: fewer(d.away), Curve: records.Curve{Onset: d.onset, Span: d.span}}
	if d.isSilence() {
		return read, true
	}
	c := &read.Curve
	if c.Span.To = min(c.Span.To, reached); c.Span.To < max(d.alert.Time, min(d.old.Span.To, d.span.To)) {
		return read, false
	}
	// What was read before the farm lost it stays.
	var lost sample.Spans
	for _, span := range d.unread {
		lost.Put(widened(span, d.fresh.step))
	}
	replaced := d.again.Minus(lost)
	isKept := func(t sample.Time) bool { return c.Span.Has(t) && !replaced.Meets(sample.Span{From: t - 1, To: t}) }
	for _, p := range d.old.Points {
		if isKept(p.At) {
			d.fresh.add(p)
		}
	}
	c.Step, c.Points = d.fresh.step, d.fresh.sorted()
	c.Worst, c.Latest = d.worst(c.Points), d.latest(d.members, d.holds())
	// Its members were all seen again only if the reading went on to the curve's end.
	if old := d.old.Latest; isKept(old.Time) && (old.Time > c.Latest.Time+d.holds() || c.Latest.Time == 0 || !d.todo.Meets(sample.Span{From: old.Time - 1, To: c.Span.To})) {
		c.Latest = old
	}
	hadRead := d.old.Unread.Holes(d.old.Span)
	c.Unread = d.old.Unread.Minus(d.todo).Union(d.unread.Minus(hadRead)).Union(d.untested()).Clip(c.Span)
	if d.lacksOnset {
		c.Unread = c.Unread.Add(sample.Span{From: c.Span.From - d.Patience(d.severity), To: c.Span.From})
	}
	c.Unread = fewer(c.Unread)
	return read, true
}

// fewer returns spans that hold some others, and are no more than mostUnread.
func fewer(spans sample.Spans) sample.Spans {
	if excess := len(spans) - mostUnread; excess > 0 {
		return spans.Add(spans[0].Hull(spans[excess]))
	}
	return spans
}
