package stage

import (
	"slices"

	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

// take merges the known values of each group's members.
type take struct {
	aggregate
	task   *Task
	step   int
	plan   *plan.Step
	picker *picker
	out    *stream
	inputs [][]int
	values []float64

	filled    [2]*stream // The total with the members that lack data as low, and as high, as they could be. May be nil.
	low, high float64

	// By member, and nil unless a turnover follows.
	shares []float64 // What it adds. Unknown if it lacks data.
	room   *stream   // How much more it adds to the high total than to the low. Unknown if they are.

	attendance []attendance // By member, and nil unless a handover follows.
}

func newTake(t *Task, step int, in, out *stream) *take {
	s := &t.cond.Steps[step]
	low, high := t.memberRange(step)
	return &take{
		aggregate: newAggregate(t.layout, step), task: t, step: step, plan: s, picker: newPicker(s, in), out: out,
		inputs: t.levels[step].inputs, low: low, high: high,
	}
}

func (s *take) calculate(t sample.Time) {
	for key, inputs := range s.inputs {
		s.values = s.values[:0]
		missing := 0
		for _, i := range inputs {
			v := s.picker.pick(i, t)
			if in := s.picker.in; known(v) {
				v = s.share(i, v)
				s.values = append(s.values, v)
			} else if in.gates == nil || in.openSince(i, t) <= t || in.gates[i].blind(t) {
				missing++
			} else {
				v = 0
			}
			if s.shares != nil {
				s.shares[i] = v
			}
			if s.attendance != nil {
				s.attendance[i].note(t, known(v))
			}
		}
		s.out.value[key] = s.merge(s.values)
		if room := s.fill(key, missing); s.room != nil {
			s.noteRoom(key, room)
		}
	}
	if s.room != nil && s.room.sink != nil {
		s.room.publish(t)
	}
}

// share is what a member's value brings to the merge.
func (s *take) share(member int, v float64) float64 {
	if s.plan.Rounds {
		v = s.task.snap(s.step, member, v, s.plan.Limit)
	}
	switch {
	case s.fn == plan.CountAbove && v > s.plan.Limit, s.fn == plan.CountBelow && v < s.plan.Limit:
		return 1
	case s.fn == plan.CountAbove, s.fn == plan.CountBelow:
		return 0
	}
	return v
}

func (s *take) noteRoom(key int, room float64) {
	var none float64
	if !known(finite(s.out.value[key])) {
		none, room = unknown, unknown
	}
	for _, i := range s.inputs[key] {
		if s.room.value[i] = none; !known(s.shares[i]) {
			s.room.value[i] = room
		}
	}
}

// merge may reorder and change the shares.
func (s *take) merge(shares []float64) float64 {
	if s.fn == plan.Spread {
		if len(shares) < 2 {
			return unknown
		}
		if s.plan.Wraps {
			unroll(shares)
		}
		return slices.Max(shares) - slices.Min(shares)
	}
	var p partial
	for _, v := range shares {
		s.add(&p, v)
	}
	return s.value(p)
}
