package stage

import (
	"slices"

	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

// While a task's Calm holds, its values make no difference: only which of them are known does, for its coverage,
// and for how far back a later alert's episode could reach. A hollow task follows just that. It has no windows and keeps no outputs.

// Settling returns for how long a rule's Calm must have held before its task can be hollow. That is its warm-up,
// less its "for": one value inside the limit ends such a count.
func Settling(c *plan.Condition) sample.Time {
	plain := *c
	plain.Tests = slices.Clone(c.Tests)
	for i := range plain.Tests {
		plain.Tests[i].For = 0
	}
	return plain.WarmUp()
}

// IsSettled reports whether the task has itself run for its Settling, so that even input has filled its windows.
func (t *Task) IsSettled() bool { return t.now-t.from >= Settling(t.cond) }

// IsIdle reports whether no key has an episode, or is muted.
func (t *Task) IsIdle() bool {
	return !slices.ContainsFunc(t.detector.episodes, func(e Episode) bool { return e.Severity != 0 || e.Time > t.now })
}

// IsInside reports whether each value that is being tested is inside every limit.
func (t *Task) IsInside() bool {
	d := t.detector
	for column := range d.instances {
		if v := d.instances[column].value; !(d.low < v && v < d.high) && d.current(column, t.now) != 0 {
			return false
		}
	}
	return true
}

// QuietThrough returns a time up to which an idle task can give no event, whatever its input, since no "for" could have run out.
func (t *Task) QuietThrough() sample.Time {
	d, tests, quiet := t.detector, t.cond.Tests, sample.Forever
	for i := range tests {
		test, since, lasts := &tests[i], t.now, tests[i].For
		switch {
		case test.Check == plan.Silent:
			lasts = t.cond.QuietFor(test)
			for key := range d.silence.keys {
				since = min(since, d.silence.keys[key].since)
			}
		case lasts == 0 || test.Check == plan.Changes:
			return t.now
		case test.Check == plan.Stuck:
			for column := range d.instances {
				since = min(since, d.instances[column].changed)
			}
		default:
			for timer := i; timer < len(d.holds); timer += len(tests) {
				if d.holds[timer].on {
					since = min(since, d.holds[timer].since)
				}
			}
		}
		quiet = min(quiet, since+lasts-1)
	}
	return max(quiet, t.now)
}

// Spacing returns a time of which each event's is a multiple. It is zero if the task has no steps.
func (t *Task) Spacing() sample.Time {
	if len(t.levels) == 0 {
		return 0
	}
	return t.levels[len(t.levels)-1].period
}

// soother keeps a hollow task's values inside its limits, as the true ones are.
type soother struct {
	*detector
	inside float64
	row    []float64
}

func newSoother(d *detector) *soother {
	const far = 1e101 // No calm task's values are beyond it.
	return &soother{detector: d, inside: max(d.low, -far)/2 + min(d.high, far)/2}
}

func (s *soother) add(t sample.Time, column int, values []float64, restated bool) {
	s.row = append(s.row[:0], values...)
	for i, v := range values {
		if v <= s.low || v >= s.high {
			s.row[i] = s.inside
		}
	}
	s.detector.add(t, column, s.row, restated)
}

// Hollow makes an idle task so, for good. It must then be given no sample for which its Calm doesn't hold.
func (t *Task) Hollow() {
	if t.hollow = true; len(t.steps) > 0 {
		t.input(len(t.steps)).sink = newSoother(t.detector)
	}
	for i := range t.steps {
		s := &t.steps[i]
		s.kept.chunks, s.kept.spare = nil, nil
		if r, ok := s.calculator.(*rolling); ok {
			r.hollow(t.now)
		}
	}
}

// Succeed has a task take the place of a hollow one, which has come to the same time. It must have begun its Refill earlier.
func (t *Task) Succeed(hollow *Task) {
	for key, since := range t.detector.restless {
		if since == never {
			t.detector.restless[key] = hollow.detector.restless[key]
		}
	}
}

// Leap moves a hollow task on to some time, and drops what it has queued. Its input must have been even, as a Survey
// tells, from its Settling before the time that it had reached. Its latest values are right again once it has had plan.Stale more.
func (t *Task) Leap(to sample.Time) {
	for _, r := range t.readers {
		for _, in := range r.inlets {
			in.queue, in.head, in.frames, in.cells = nil, 0, nil, nil
		}
	}
	if to == t.now {
		return
	}
	for _, r := range t.readers {
		r.heard = to
		for column := range r.at {
			r.at[column] = to
		}
	}
	for _, g := range t.own {
		g.leap(t.now, to)
	}
	for _, g := range t.shared {
		g.tick(to)
	}
	for i := range t.steps {
		if r, ok := t.steps[i].calculator.(*rolling); ok {
			r.leap(t.now, to)
		}
	}
	for i := range t.detector.instances {
		if m := &t.detector.instances[i]; m.verdict != 0 {
			m.at, m.age = to, 0
		}
	}
	t.now = to
}

func (g *gate) leap(from, to sample.Time) {
	for _, c := range g.terms {
		for column, until := range c.until {
			if until > from {
				c.until[column] = to + c.stale[column] + c.plan.Within
			}
		}
	}
	g.advance(to)
}

func (r *rolling) leap(from, to sample.Time) {
	for i, good := range r.good {
		if from-good < r.in.staleAfter(i) {
			r.good[i] = to
		}
	}
	for key, at := range r.sampled {
		if from-at < r.window {
			r.sampled[key] = to
		}
	}
}

// hollow keeps one pane of each key in place of its window.
func (r *rolling) hollow(now sample.Time) {
	r.ring, r.sampled = nil, filled(len(r.head), never)
	for key, v := range r.out.value {
		for _, i := range r.inputs[key] {
			if known(r.in.value[i]) {
				v = r.in.value[i]
			}
		}
		if r.head[key] = (partial{}); known(v) {
			r.aggregate.add(&r.head[key], v)
			r.sampled[key] = now
		}
	}
}

// lastPanes is windowsAt for a hollow step.
func (r *rolling) lastPanes(t sample.Time) []partial {
	for key, inputs := range r.inputs {
		for _, i := range inputs {
			if r.pane[i].n > 0 {
				r.head[key], r.sampled[key] = r.pane[i], t
			}
		}
		if t-r.sampled[key] >= r.window {
			r.head[key] = partial{}
		}
	}
	return r.head
}

// Refill returns how much input makes the task whole again once it has been hollow, with the outputs that its next alert needs.
// That alert waits for it, so it is zero if it would be too much work at some samples a second.
func (t *Task) Refill(rate float64) sample.Time {
	const mostValues = 4e6
	if len(t.steps) == 0 {
		return plan.Stale
	}
	for i, level := range t.levels {
		rate += float64(len(t.before(i))+len(level.keys)) / level.period.Seconds()
	}
	if reach := refill(t.cond); rate*reach.Seconds() <= mostValues {
		return reach
	}
	return 0
}

func refill(c *plan.Condition) sample.Time { return max(Settling(c), plan.Before+c.LookBack()) }
