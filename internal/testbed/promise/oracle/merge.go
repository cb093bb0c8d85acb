package oracle

import (
	"math"
	"slices"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

// merge is the roll call of a step that merges other than by adding up, for one alert's key.
// A nil merge has no members.
type merge struct {
	steps []plan.Step    // From the one that merges.
	there []sample.Spans // By member: from each output at which it has a value, until the next.
	jumps []jump

	awaited   []sample.Spans // Those of there that were there at the episode's last raise.
	unchecked bool
}

// jump is how far the merge moved at one output because members left, and because they came.
type jump struct {
	at         sample.Time
	left, came float64
	allLeft    bool
	// falls and rises say which way those that left can have moved the tested value.
	falls, rises bool
}

// merge calls the roll at each output of a rule's first such step, if it has one.
func (r *Run) merge(key api.Key) *merge {
	first := slices.IndexFunc(r.Steps, func(s plan.Step) bool { return s.Group != "" && !adds(s) })
	if first < 0 || r.OnlySilent() {
		return nil
	}
	keys := r.Keys(first, key)
	members, spacing := r.streams(first, keys), r.Spacing(first+1, key)
	m := &merge{steps: r.Steps[first:], there: make([]sample.Spans, len(members))}
	bounded := m.steps[0].Op == plan.Take && r.Tests[0].Group == "" && onlySmoothed(m.steps[1:])
	was, now := slices.Repeat([]float64{unknown}, len(members)), make([]float64, len(members))
	for _, t := range Multiples(spacing, r.Span) {
		for i, member := range members {
			if now[i] = member.latest(t); known(now[i]) {
				m.there[i] = m.there[i].Add(sample.Span{From: t - 1, To: t + spacing - 1})
			}
		}
		j := jump{at: t, allLeft: !slices.ContainsFunc(now, known)}
		if j.falls, j.rises = m.ways(keys, was, now); j.falls || j.rises {
			j.left = m.jumpSize(was, now, bounded)
		}
		if falls, rises := m.ways(keys, now, was); falls || rises {
			j.came = m.jumpSize(now, was, bounded)
		}
		if j.left > 0 || j.came > 0 {
			m.jumps = append(m.jumps, j)
		}
		was, now = now, was
	}
	return m
}

// ways reports whether the tested value can fall, and rise, for want of the members that have a value and none in other.
func (m *merge) ways(keys []api.Key, values, other []float64) (falls, rises bool) {
	stays := map[[2]int]bool{}
	for i, key := range keys {
		if known(other[i]) {
			stays[[2]int{key.Feeder, key.Turbine}] = true
		}
	}
	for i, key := range keys {
		if known(values[i]) && !known(other[i]) {
			down, up := m.follow(!stays[[2]int{key.Feeder, key.Turbine}])
			falls, rises = falls || down, rises || up
		}
	}
	return falls, rises
}

// follow takes a member's leaving through the merges. whole says that its turbine has no other left.
func (m *merge) follow(whole bool) (falls, rises bool) {
	merges := slices.DeleteFunc(slices.Clone(m.steps), func(s plan.Step) bool { return s.Group == "" })
	for i, s := range m.steps {
		if s.Op == plan.Difference || !slices.Contains([]plan.Func{"", plan.Mean, plan.Max, plan.Min, plan.Total, plan.CountAbove}, s.Func) {
			falls, rises = falls || rises, falls || rises
		}
		vanishes := whole && s.Group == plan.Turbine && len(merges) > 1
		if s.Group != "" && (i == 0 || whole) && !vanishes {
			falls = falls || s.Func == plan.Max || s.Func == plan.Peak || s.Func == plan.Spread
			rises = rises || s.Func == plan.Min
		}
	}
	return falls, rises
}

// onlySmoothed reports whether some steps are only rolling ones that merge nothing, and at most one change or rate.
func onlySmoothed(steps []plan.Step) bool {
	others := slices.DeleteFunc(slices.Clone(steps), func(s plan.Step) bool { return s.Op == plan.Rolling && s.Group == "" })
	return len(others) == 0 || len(others) == 1 && changes(others[0])
}

// jumpSize returns how far the merge of some values is from that of the members that have a value in other too.
func (m *merge) jumpSize(values, other []float64, bounded bool) float64 {
	var all, stayed []*stream
	for i, v := range values {
		if known(v) && !known(other[i]) {
			all = append(all, constant(v))
		}
	}
	if len(all) == 0 {
		return 0
	}
	for i, v := range values {
		if known(v) && known(other[i]) {
			stayed = append(stayed, constant(v))
		}
	}
	size := math.Abs(take(&m.steps[0], append(all, stayed...), 1, 1) - take(&m.steps[0], stayed, 1, 1))
	if !bounded || !known(size) {
		return math.Inf(1)
	}
	return size
}

// constant returns a stream that has a value at the time 1.
func constant(v float64) *stream {
	return &stream{points: []Point{{1, v}}, gate: sample.Spans{{From: 0, To: sample.Forever}}, stale: usualStale}
}

// doubt returns how much too high, and too low, the value at t may be because of jumps.
func (m *merge) doubt(test *plan.Test, t sample.Time) (over, under float64) {
	if m == nil || !test.HasLimit() {
		return 0, 0
	}
	lasts, change := recall, slices.IndexFunc(m.steps, changes)
	if change >= 0 {
		lasts = tick
		for _, s := range m.steps {
			lasts += s.Window
		}
	}
	for _, j := range m.jumps {
		stillAway := func(there sample.Spans) bool { return opened(there, j.at-1) < j.at && opened(there, t) > t }
		switch {
		case j.at > t || t-j.at >= lasts:
		case j.allLeft && !slices.ContainsFunc(m.there, stillAway):
		case change >= 0:
			size := perWindow(&m.steps[change], j.left+j.came)
			over, under = over+size, under+size
		case j.falls && j.rises:
			over, under = over+j.left, under+j.left
		case j.falls:
			under += j.left
		case j.rises:
			over += j.left
		}
	}
	return over, under
}

// raise notes who is there as an alert is raised.
func (m *merge) raise(t sample.Time) {
	if m != nil {
		m.awaited = slices.DeleteFunc(slices.Clone(m.there), func(there sample.Spans) bool { return opened(there, t) > t })
		m.unchecked = false
	}
}

// allThere reports whether each member that was there at the last raise has been there from one time to another.
func (m *merge) allThere(from, to sample.Time) bool {
	return m == nil || !slices.ContainsFunc(m.awaited, func(there sample.Spans) bool { return opened(there, to) > from })
}

// waits reports whether the episode is "no longer checked", and the member that it waits for still missing.
func (m *merge) waits(t sample.Time) bool { return m != nil && m.unchecked && !m.allThere(t, t) }

// hold notes at a tick whether the episode is "no longer checked".
func (m *merge) hold(t sample.Time, unchecked bool) {
	if m != nil && t%tick == 0 {
		m.unchecked = unchecked
	}
}
