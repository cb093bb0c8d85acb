package stage

import (
	"slices"

	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

// settleTime is longer than any change takes to pass through a task's steps and detector.
const settleTime = 2 * plan.Tick

// stillness is the stretch around an instant in which nothing happens to a task.
type stillness struct{ now, last, next sample.Time }

// note takes account of an instant at which something happened, or may.
func (s *stillness) note(at sample.Time) {
	if at > s.now {
		s.next = min(s.next, at)
	} else {
		s.last = max(s.last, at)
	}
}

// passSteadyTime jumps, from one tick to another short of to, over ticks at which every
// output would repeat itself and no timer would run out. Between the samples of slow
// sensors, those are nearly all.
func (t *Task) passSteadyTime(to sample.Time) {
	if t.now < t.steadyAt {
		return
	}
	if t.now-t.source.heard < settleTime || t.detector.silence != nil || t.relay != nil ||
		slices.ContainsFunc(t.cond.Steps, func(s plan.Step) bool { return s.Window > 0 }) {
		return
	}
	s := stillness{now: t.now, last: never, next: to}
	t.noteInputs(&s)
	t.detector.noteTimers(&s)
	if t.now-s.last < settleTime {
		return
	}
	t.steadyAt = s.next
	end := floorTo(s.next, plan.Tick) - settleTime
	if end <= t.now {
		return
	}
	for _, g := range t.shared {
		g.tick(end)
	}
	if len(t.steps) > 0 {
		t.detector.repeat(t.now, end)
	}
	t.now = end
}

// noteInputs notes when values come and go stale, and when gates open.
func (t *Task) noteInputs(s *stillness) {
	for _, r := range t.readers {
		s.note(r.nextRow())
		for column, at := range r.at {
			s.note(at)
			s.note(at + r.stale[column])
		}
	}
	for _, g := range t.own {
		s.note(g.opened)
		s.note(g.closes)
		for _, c := range g.closures {
			s.note(c.to)
		}
	}
}

// noteTimers notes each time at which a verdict or an episode could change with no new value.
func (d *detector) noteTimers(s *stillness) {
	last, next := d.stirs(s.now)
	s.note(last)
	s.note(next)
	tests, clearing := d.cond.Tests, d.cond.Clear.For
	for column := range d.instances {
		m := &d.instances[column]
		s.note(m.recovered.since + clearing)
		s.note(m.stirred + clearing)
		s.note(m.left + plan.ChatterGap)
		s.note(m.moving.since + clearing)
		if d.expiries != nil {
			s.note(m.at - m.age + d.in.staleAfter(column))
		}
		for i := range tests {
			timer := column*len(tests) + i
			s.note(m.changed + tests[i].For)
			s.note(d.holds[timer].since + tests[i].For)
			if tests[i].Times > 0 && len(d.tallies[timer].starts) > 0 {
				s.note(d.tallies[timer].starts[0] + tests[i].Within)
			}
		}
	}
	if d.roll == nil {
		return
	}
	for _, since := range d.roll.since {
		s.note(min(since, sample.Forever-clearing) + clearing)
	}
	for _, k := range d.roll.keys {
		for _, j := range k.jumps {
			s.note(j.at + d.roll.wait)
		}
	}
}

// repeat makes it as if each output that was judged at from had been judged again, up to to.
func (j *judge) repeat(from, to sample.Time) {
	for i := range j.instances {
		if m := &j.instances[i]; m.at == from {
			m.at = to
		}
		if m := &j.instances[i]; m.stirred == from {
			m.stirred = to
		}
	}
	for i := range j.tallies {
		if last := &j.tallies[i].outside; last.since == from {
			last.since = to
		}
	}
}
