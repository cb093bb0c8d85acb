package ontrends

import (
	"cmp"
	"math"
	"slices"

	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/rule/stage"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/trend"
)

// Alert is one that a rule raises when a period is over.
type Alert struct {
	Key      plan.Key
	Severity plan.Severity
	Period   trend.Period
	Value    float64
	// Ended is the period after the one in which its value recovered, or zero. Unchecked says that it is active, and now has no value or waits for a member.
	Ended     trend.Period
	Unchecked bool
	// Missing is the members that its merge lacked. Waited is the latest times in which it would have ended but for another.
	Missing stage.Members
	Waited  sample.Spans
}

// mostWaits is as many as two days can have.
const mostWaits = int(trend.Day)

// setWaiting says whether the alert waits from a period on.
func (a *Alert) setWaiting(p trend.Period, waits bool) {
	onward := sample.Span{From: p.Start(), To: sample.Forever}
	if waits {
		a.Waited = a.Waited.Union(sample.Spans{onward})
	} else if len(a.Waited) > 0 {
		a.Waited = a.Waited.Minus(sample.Spans{onward})
	}
	a.Waited = a.Waited[max(0, len(a.Waited)-mostWaits):]
}

// Past is what bears on alerts besides the trends. The zero Past has nothing.
type Past struct {
	// Active lists the alerts that were as the job begins.
	Active []Alert
	// Raised lists those of the job's own periods that stand. One is taken as given if the rows that could disprove it are absent.
	Raised []Alert
	// IsCleared reports whether a person has cleared an alert before a period is judged.
	IsCleared func(*Alert, trend.Period) bool
}

// Hold returns how many earlier periods a rule's tests and clearing count.
func Hold(c *plan.Condition) trend.Period {
	longest := c.Clear.For
	for _, t := range c.Tests {
		longest = max(longest, t.For)
	}
	return max(0, Periods(longest)-1)
}

// Judge returns the past's active alerts and then the job's, key by key, and each key's tested values.
func (j Job) Judge(past Past) (alerts []Alert, lines []Line, err error) {
	held, hold := j, Hold(j.Condition)
	if held.From -= hold; hold > 0 && j.isSlow(0) {
		held.From-- // The hold's first period may be a skipped one.
	}
	if lines, err = held.tested(); err != nil {
		return nil, nil, err
	}
	given, err := held.unproven(past.Raised, lines)
	active := map[plan.Key][]Alert{}
	for _, a := range past.Active {
		active[a.Key] = append(active[a.Key], a)
	}
	lines = j.merge(lines, j.Tests[0].Group, func(members []Line) Line {
		key := j.widen(members[0].Key, j.Tests[0].Group)
		d, values := detector{Job: &j, past: &past, alerts: active[key], roll: members[0].roll}, unknowns(int(j.To-j.From))
		if j.Before5 {
			d.roll = nil
		}
		for _, l := range members {
			d.members = append(d.members, member{Line: l, beyond: make([]trend.Period, len(j.Tests)), isSlow: j.isSlow(l.Key.Turbine)})
		}
		for period := held.From; period < j.To; period++ {
			at := int(period - held.From)
			met, v, isBack := d.count(period, at)
			if period < j.From {
				continue
			}
			next := Alert{Key: key, Severity: met, Period: period, Value: v, Missing: members[0].roll.missingIn(period)}
			if values[period-j.From] = v; !anyLive(members, at) {
				next.Value, isBack = math.NaN(), false
			}
			d.decide(next, isBack && met == 0, members[0].gate[at].isClosed())
			for _, a := range given[key] {
				if a.Unchecked = true; a.Period == period {
					d.alerts = append(d.alerts, a)
				}
			}
		}
		alerts = append(alerts, d.alerts...)
		return Line{Values: values, Untested: cmp.Or(members[0].Untested, d.whyHeld(j.To-1, values[len(values)-1]))}
	})
	return alerts, lines, err
}

// tested returns all that the tests see. With two Extremes, each key has two lines.
func (j Job) tested() (all []Line, err error) {
	if j.Extremes == nil {
		return j.Calculate()
	}
	for _, j.extreme = range j.Extremes {
		lines, err := j.Calculate()
		if all = append(all, lines...); err != nil {
			return nil, err
		}
	}
	return all, nil
}

// detector follows one key.
type detector struct {
	*Job
	past    *Past
	alerts  []Alert
	episode int // Where those of the open one begin.
	members []member
	roll    *roll
}

// member is one of a key's lines. Any one can meet a test.
type member struct {
	Line
	// These count the periods in a row that have been beyond each test's limit, and back to normal.
	beyond []trend.Period
	back   trend.Period
	isAway bool // Its last value was not back.
	isSlow bool
}

func (l *Line) isBeyond(at int, check plan.Check, low, high float64) bool {
	switch check {
	case plan.Above:
		return l.snap(at, high) > high
	case plan.Below:
		return l.snap(at, low) < low
	case plan.Between:
		return l.snap(at, low) >= low && l.snap(at, high) <= high
	}
	return l.snap(at, low) < low || l.snap(at, high) > high
}

// count takes the next period, and returns the highest severity that is met and the value that meets it, or else any.
// To go missing is not to recover.
func (d *detector) count(p trend.Period, at int) (met plan.Severity, v float64, isBack bool) {
	v, isBack = math.NaN(), true
	for i := range d.members {
		m := &d.members[i]
		if m.gate[at].isFalse() && !d.Before5 {
			m.Values[at] = math.NaN()
		}
		doubts := func(t *plan.Test) bool { return m.hasLapsed(at) || p >= d.From && d.roll.doubts(t, p, m.Values[at]) }
		if own := m.count(d.Condition, at, doubts); own > met || !isKnown(v) {
			met, v = own, m.Values[at]
		}
		isBack = isBack && !m.isAway && (m.back >= max(1, Periods(d.Clear.For)) || !isKnown(m.Values[at]))
	}
	return met, v, isBack && isKnown(v)
}

// isSlow reports whether some input's value lasts for a period, on a turbine or, if that is zero, on any.
func (j *Job) isSlow(turbine int) bool {
	return !j.Before5 && slices.ContainsFunc(sensorsOf(j.Condition, len(j.Steps)), func(s plan.Sensors) bool {
		if s.Stale < trend.Step || turbine == 0 {
			return s.Stale >= trend.Step
		}
		holder := holderOf(j.Catalog, j.Farm, turbine, s)
		return holder != nil && s.StaleOn(j.Catalog, holder) >= trend.Step
	})
}

// skips reports whether a period may have no value only because a slow sensor's samples fell on either side of it. Counts go on through that.
func (m *member) skips(at int) bool {
	return m.isSlow && at > 0 && !isKnown(m.Values[at]) && isKnown(m.Values[at-1]) && !m.gate[at].isFalse()
}

func (m *member) count(c *plan.Condition, at int, doubts func(*plan.Test) bool) (met plan.Severity) {
	if m.skips(at) {
		for i, count := range m.beyond {
			m.beyond[i] += min(count, 1)
		}
		m.back += min(m.back, 1)
		return 0
	}
	isBack := isKnown(m.Values[at])
	for i, t := range c.Tests {
		if m.beyond[i]++; !m.isBeyond(at, t.Check, t.Low, t.High) {
			m.beyond[i] = 0
		} else if isBack = false; m.beyond[i] >= Periods(t.For) && !doubts(&c.Tests[i]) {
			met = t.Severity
		}
	}
	if c.Clear.Check != "" {
		isBack = m.isBeyond(at, c.Clear.Check, c.Clear.Limit, c.Clear.Limit)
	}
	if m.back++; !isBack || c.Clear.Manual {
		m.back = 0
	}
	if isKnown(m.live(at)) {
		m.isAway = !isBack
	}
	return met
}

// lastRaise returns that of the open episode, or nil.
func (d *detector) lastRaise() (last *Alert) {
	for i := d.episode; i < len(d.alerts); i++ {
		if last == nil || d.alerts[i].Period >= last.Period {
			last = &d.alerts[i]
		}
	}
	return last
}

// decide ends the open episode or raises the next alert, if a period calls for it.
func (d *detector) decide(next Alert, ends, isClosed bool) {
	var waited, waits bool
	if last := d.lastRaise(); last != nil {
		// A fault among the members that are left must not go unseen behind one that may never return.
		waited = !isClosed && last.Waited.Meets(sample.Span{From: next.Period.Start() - 1, To: next.Period.Start()}) && d.roll.lacks(last.Missing, next.Period, 1)
		waits = waited && next.Severity == 0 || ends && d.roll.lacks(last.Missing, next.Period, max(1, Periods(d.Clear.For)))
		last.setWaiting(next.Period, waits)
		ends = ends && !waits
	}
	var highest plan.Severity
	for i := d.episode; i < len(d.alerts); i++ {
		a := &d.alerts[i]
		if a.Unchecked = waits || !isKnown(next.Value); ends {
			a.Ended = next.Period + 1
		} else if d.past.IsCleared == nil || !d.past.IsCleared(a, next.Period) {
			highest = max(highest, a.Severity)
		}
	}
	if ends {
		d.episode = len(d.alerts)
	} else if next.Severity > highest || waited && next.Severity > 0 {
		d.alerts = append(d.alerts, next)
	}
}

// whyHeld says how missing members hold back the tests of the last period's value, if they do.
func (d *detector) whyHeld(p trend.Period, v float64) string {
	switch last := d.lastRaise(); {
	case !isKnown(v):
	case last != nil && d.roll.lacks(last.Missing, p, 1) && (d.past.IsCleared == nil || !d.past.IsCleared(last, p)):
		return stage.AwaitsMember
	case slices.ContainsFunc(d.Tests, func(t plan.Test) bool { return d.roll.doubts(&t, p, v) }):
		return stage.MembersChanged
	}
	return ""
}

// Possible counts, by turbine, the periods in which one of the job's Extremes takes some key beyond a limit, as they have for as long as its "for".
func (j Job) Possible() (map[int]int, error) {
	hold := Hold(j.Condition)
	j.From -= hold
	lines, err := j.tested()
	counts, placeOf := map[int]int{}, func(k plan.Key) int { return j.widen(k, j.Tests[0].Group).Turbine }
	for _, own := range groups(lines, placeOf) {
		isPossible := make([]bool, len(own[0].Values))
		for _, sides := range groups(own, func(k plan.Key) plan.Key { return k }) {
			for _, t := range j.Tests {
				var run trend.Period
				for at := range isPossible {
					if run++; !slices.ContainsFunc(sides, func(l Line) bool { return l.isBeyond(at, t.Check, t.Low, t.High) }) {
						run = 0
					}
					isPossible[at] = isPossible[at] || run >= leastRun(j.Condition, t)
				}
			}
		}
		for _, is := range isPossible[hold:] {
			if is {
				counts[placeOf(own[0].Key)]++
			}
		}
	}
	return counts, err
}

// leastRun is the fewest periods in a row whose extremes can meet a test. A window keeps a sample on into the next period.
func leastRun(c *plan.Condition, t plan.Test) trend.Period {
	inSamples := t.For
	for _, s := range c.Steps {
		inSamples -= s.Window
	}
	return max(1, min(Periods(t.For), Periods(max(1, inSamples))+LookBack(c)))
}
