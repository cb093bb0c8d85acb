package stage

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Coverage lists the task's turbines whose value is being tested now, and the
// others by reason, in plain words.
func (t *Task) Coverage() (watched []int, blind map[string][]int) {
	// The first level at which a turbine has no known value gives its reason.
	reasons := map[int]string{}
	for step := t.received; step <= len(t.steps); step++ {
		t.explainUnknown(step, reasons)
	}
	t.explainMissing(reasons)
	blind = map[string][]int{}
	for _, id := range t.turbines {
		if why := reasons[id]; why != "" {
			blind[why] = append(blind[why], id)
		} else {
			watched = append(watched, id)
		}
	}
	return watched, blind
}

// explainUnknown gives a reason to each turbine that has none, if it has no value in the
// stream that a step reads.
func (t *Task) explainUnknown(step int, reasons map[int]string) {
	in := t.input(step)
	hasValue := func(column int) bool {
		if !t.detector.judging {
			return t.whyClosed(in.keys[column]) == ""
		}
		return known(in.latest(column, t.now))
	}
	// Keys are sorted, so those that stand for the same turbines are adjacent.
	for first, end := 0, 0; first < len(in.keys); first = end {
		key, seen := in.keys[first], false
		for ; end < len(in.keys) && in.keys[end].Turbine == key.Turbine && in.keys[end].Feeder == key.Feeder; end++ {
			seen = seen || hasValue(end)
		}
		if seen {
			continue
		}
		for _, id := range t.turbinesOf(key) {
			if reasons[id] == "" {
				reasons[id] = t.whyUnknown(step, first)
			}
		}
	}
}

// explainMissing gives a reason to each turbine that has none, if missing members hold
// back the tests of a merge that it is part of.
func (t *Task) explainMissing(reasons map[int]string) {
	for column, key := range t.detector.in.keys {
		if why := t.whyHeld(column); why != "" {
			for _, id := range t.turbinesOf(key) {
				reasons[id] = cmp.Or(reasons[id], why)
			}
		}
	}
}

// whyHeld says how missing members hold back the tests of a known value, if they do.
func (t *Task) whyHeld(column int) string {
	d := t.detector
	if d.current(column, t.now) == 0 {
		return ""
	}
	key, v := d.keyOf[column], d.instances[column].value
	if e := &d.episodes[key]; e.Severity != 0 && d.lacks(key, e.Missing, t.now, 0) {
		return AwaitsMember
	}
	low, high := d.bounds(column, v)
	for i := range t.cond.Tests {
		test := &t.cond.Tests[i]
		if !test.HasLimit() {
			continue
		}
		if over, under := d.roll.doubt(test, key, t.now); straddles(test, v-over, v+under) {
			return MembersChanged
		}
		if straddles(test, low, high) {
			return "part of the group has no data, and could put it on either side of the limit"
		}
	}
	return ""
}

// straddles reports whether a test's limit lies between low and high.
func straddles(test *plan.Test, low, high float64) bool {
	if test.Check == plan.Between {
		return maybeBeyond(test, low, high) && !surelyBeyond(test, low, high)
	}
	return test.Check != plan.Below && (low > test.High) != (high > test.High) || test.Check != plan.Above && (low < test.Low) != (high < test.Low)
}

// Tested reports whether the task's tests have had anything to judge since it started.
func (t *Task) Tested() bool { return t.detector.tested }

// whyClosed says why a key's gate is closed, or nothing if it is open.
func (t *Task) whyClosed(key plan.Key) string {
	g := t.gates[t.widen(key, plan.Turbine)]
	if g == nil || g.openSince(t.now) <= t.now {
		return ""
	}
	for _, c := range g.terms {
		if why := c.whyFalse(t.now); why != "" {
			return why
		}
	}
	if g.members != nil {
		return `"only while" is false on every turbine`
	}
	return `"only while" has not held for long enough`
}

func (c *term) whyFalse(t sample.Time) string {
	if len(c.keys) == 0 {
		return fmt.Sprintf("no sensor for %q", c.plan.Step())
	}
	if c.plan.Within > 0 && t < c.ends() {
		return ""
	}
	for column := range c.keys {
		switch v := c.fresh(column, t); {
		case !known(v):
			return fmt.Sprintf("no data for %q", c.plan.Step())
		case !c.passes(column, v):
			return fmt.Sprintf("%q is false", c.plan.Step())
		}
	}
	return ""
}

// NoData is why a sensor with no recent sample has no value.
const NoData = "no data is arriving"

func (r *reader) whyUnknown(column int, t sample.Time) string {
	switch {
	case t-r.at[column] >= r.stale[column]:
		return NoData
	case !known(r.value[column]):
		return "the data is marked bad or is not a number"
	}
	return ""
}

// whyUnknown says why a column of the stream that a step reads has no value.
func (t *Task) whyUnknown(step, column int) string {
	if t.relay != nil && step == t.received {
		key := t.input(step).keys[column]
		return cmp.Or(t.relay.whyUnknown[key.Turbine], t.whyClosed(key), NoData)
	}
	if step == 0 {
		if why := t.source.whyUnknown(column, t.now); why != "" && (t.detector == nil || t.detector.judging) {
			return why
		}
	}
	if why := t.whyClosed(t.input(step).keys[column]); why != "" || step == 0 {
		return why
	}
	step--
	s, inputs := &t.cond.Steps[step], t.levels[step].inputs[column]
	if s.Peers != "" {
		inputs = []int{column}
	}
	if !slices.ContainsFunc(inputs, func(i int) bool { return known(t.input(step).latest(i, t.now)) }) {
		return t.whyUnknown(step, inputs[0])
	}
	if p, ok := t.steps[step].calculator.(*pair); ok {
		if i := p.partners[column]; i < 0 || !known(p.other.fresh(i, t.now)) {
			return fmt.Sprintf("no data from the second sensor of %q", s.Text)
		}
	}
	if c, ok := t.steps[step].calculator.(*curve); ok {
		return c.whyUnknown(column)
	}
	switch {
	case s.Op == plan.Band:
		return fmt.Sprintf("%q is waiting for %s of samples with no gap that could hide the band", s.Text, spell(s.Window))
	case s.Counter:
		return fmt.Sprintf("%q is waiting for a full window in which the counter has not wrapped or been reset", s.Text)
	case s.Window > 0:
		return fmt.Sprintf("%q is waiting for a full window", s.Text)
	case s.Peers != "" && s.Percent:
		return fmt.Sprintf("%q has fewer than three other turbines, or their median is zero", s.Text)
	case s.Peers != "":
		return fmt.Sprintf("%q has fewer than three other turbines", s.Text)
	case s.Percent:
		return fmt.Sprintf("%q would divide by zero", s.Text)
	case s.Func == plan.Spread:
		return fmt.Sprintf("%q has only one value", s.Text)
	}
	return fmt.Sprintf("%q has no value", s.Text)
}

// Probe returns the current value at each step of the rule for one turbine. A merging task leaves out what a Leader's gives.
func (t *Task) Probe(turbine int) []records.Probe {
	if !slices.Contains(t.turbines, turbine) {
		return nil
	}
	var out []records.Probe
	if t.relay == nil {
		out = t.probeSensors(turbine)
	}
	for i := t.received; i < len(t.steps); i++ {
		out = t.probeStep(out, i, turbine)
	}
	for i := range t.cond.Tests {
		out = t.probeTest(out, i, turbine)
	}
	return out
}

func (t *Task) probeSensors(turbine int) []records.Probe {
	out := t.source.probe("read", turbine, t.now)
	if g := t.gates[plan.Key{Turbine: turbine}]; g != nil {
		for _, c := range g.terms {
			for _, p := range c.probe(c.plan.Step(), turbine, t.now) {
				if known(p.Value) {
					if p.Note = "met"; !c.plan.Passes(p.Key.Kind, p.Value) {
						p.Note = "not met"
					}
				}
				out = append(out, p)
			}
		}
	}
	return out
}

func (t *Task) probeStep(out []records.Probe, i, turbine int) []records.Probe {
	s := &t.steps[i]
	for column, key := range s.out.keys {
		if slices.Contains(t.turbinesOf(key), turbine) {
			p := records.Probe{Step: t.cond.Steps[i].Text, Key: key, Time: floorTo(t.now, s.kept.period), Value: s.out.value[column]}
			if !known(p.Value) {
				p.Note = t.whyUnknown(i+1, column)
			}
			out = append(out, p)
		}
	}
	return out
}

func (r *reader) probe(step string, turbine int, t sample.Time) []records.Probe {
	var out []records.Probe
	for column, key := range r.keys {
		if key.Turbine == turbine {
			out = append(out, records.Probe{
				Step: step, Key: key, Time: max(0, r.at[column]), Value: r.fresh(column, t), Note: r.whyUnknown(column, t),
			})
		}
	}
	return out
}

func (t *Task) probeTest(out []records.Probe, i, turbine int) []records.Probe {
	d, test := t.detector, &t.cond.Tests[i]
	for column, key := range d.in.keys {
		if !slices.Contains(t.turbinesOf(key), turbine) {
			continue
		}
		p := records.Probe{Step: describe(test, t.cond.Unit), Key: key, Time: t.now, Value: unknown}
		m, timer := &d.instances[column], column*len(t.cond.Tests)+i
		switch {
		case test.Check == plan.Silent:
			if p.Note = t.whyClosed(key); p.Note == "" {
				quiet := t.now - max(t.from, d.silence.keys[d.keyOf[column]].since)
				p.Value, p.Note = quiet.Seconds(), "silent for "+t.lasted(t.now-quiet, t.now)
			}
		case d.current(column, t.now) == 0:
			p.Note = t.whyUnknown(len(t.steps), column)
		case t.whyHeld(column) != "":
			p.Value, p.Note = m.value, t.whyHeld(column)
		case test.Times > 0:
			starts := d.tallies[timer].starts
			old, _ := slices.BinarySearch(starts, max(t.now-test.Within, d.in.openSince(column, t.now)))
			p.Value, p.Note = m.value, fmt.Sprintf("%d of %d times", len(starts)-old, test.Times)
		case test.Check == plan.Stuck:
			p.Value, p.Note = m.value, "unchanged for "+t.lasted(m.changed, m.at)
		case d.holds[timer].on && test.Match != nil:
			p.Value, p.Note = m.value, "met for "+t.lasted(d.holds[timer].since, m.at)
		case d.holds[timer].on:
			p.Value, p.Note = m.value, "beyond the limit for "+t.lasted(d.holds[timer].since, m.at)
		default:
			p.Value, p.Note = m.value, "not met"
		}
		out = append(out, p)
	}
	return out
}

// lasted spells how long something has been so. The task may have begun in the middle of that, as after a restart.
func (t *Task) lasted(since, now sample.Time) string {
	if since <= t.from+t.cond.LookBack()+plan.StaleAfter(t.cond.Read) {
		return "at least " + spell(now-since)
	}
	return spell(now - since)
}

func describe(test *plan.Test, unit string) string {
	text := fmt.Sprintf("%s if %s", test.Severity, test.Check)
	switch test.Check {
	case plan.Above:
		text += fmt.Sprintf(" %.6g", test.High)
	case plan.Below:
		text += fmt.Sprintf(" %.6g", test.Low)
	case plan.Outside:
		text += fmt.Sprintf(" %.6g to %.6g", test.Low, test.High)
	case plan.Between:
		text += fmt.Sprintf(" %.6g and %.6g", test.Low, test.High)
	case plan.Is, plan.Changes:
		text, unit = fmt.Sprintf("%s if %s", test.Severity, test.Match.Text), ""
	default:
		unit = ""
	}
	if unit != "" {
		text += " " + unit
	}
	if test.For > 0 {
		text += " for " + spell(test.For)
	}
	if test.Times > 0 {
		text += fmt.Sprintf(" %d times in %s", test.Times, spell(test.Within))
	}
	return text
}

func spell(d sample.Time) string { return time.Duration(d).Round(time.Millisecond).String() }
