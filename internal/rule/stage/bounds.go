package stage

import (
	"slices"

	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

// shadow is a step worked out again with the members that a total or a count lacks
// filled in. Each step has two: filled as low as those could be, and as high. They
// only hold the detector back, and are never saved.
type shadow struct {
	calculator // Nil for the first such step, whose own calculator sets out.
	out        *stream
}

// addShadows gives shadows to the step just added, if it is or follows a total or a count.
func (t *Task) addShadows(i int) {
	s, adds := &t.steps[i], t.cond.Steps[i].Adds()
	first := i == 0 || t.steps[i-1].shadows == nil
	if first && !adds {
		return
	}
	var turns *turnover
	if c, ok := s.calculator.(*change); ok {
		if turns = newTurnover(t, i, c); turns != nil {
			s.calculator = turns
		}
		s.handover = newHandover(t, i, turns)
	}
	for side, outward := range [...]float64{-1, 1} {
		sh, own := shadow{out: t.newOutput(i)}, s.calculator
		if !first {
			out := sh.out
			if adds {
				out = t.newOutput(i)
			}
			sh.calculator = t.newCalculator(i, t.steps[i-1].shadows[side].out, out)
			own = sh.calculator
		}
		if s.handover != nil {
			s.handover.sides = append(s.handover.sides, own.(*change))
		}
		if turns != nil {
			sh.calculator = &turnoverShadow{own.(*change), turns, outward}
		}
		if total, ok := own.(*take); ok && adds {
			total.filled[side] = sh.out
		}
		s.shadows = append(s.shadows, sh)
	}
}

func (s *step) calculateShadows(t sample.Time) {
	s.handover.cross(t)
	for _, sh := range s.shadows {
		if sh.calculator != nil {
			sh.calculate(t)
		}
		sh.out.publish(t)
	}
}

// memberRange is what one member of a total or a count could add, as far as the
// catalogue tells. It always takes in zero.
func (l *layout) memberRange(step int) (low, high float64) {
	if l.cond.Steps[step].Func != plan.Total {
		return 0, 1
	}
	if slices.ContainsFunc(l.cond.Steps[:step], func(s plan.Step) bool {
		return s.Func != plan.Mean && s.Func != plan.Max && s.Func != plan.Min
	}) {
		return 0, 0
	}
	for _, s := range l.cond.Read {
		if k := &l.cat.Kinds[s.Kind]; k.Min < k.Max {
			low, high = min(low, k.Min), max(high, k.Max)
		}
	}
	return low, high
}

// fill sets a key's total with each of its missing members at one end of its range,
// or at the most extreme member's value if that lies further out. It returns the
// distance between those ends.
func (s *take) fill(key, missing int) (room float64) {
	low, high := s.low, s.high
	if missing > 0 && s.fn == plan.Total && len(s.values) > 0 {
		low, high = min(low, slices.Min(s.values)), max(high, slices.Max(s.values))
	}
	for side, each := range [...]float64{low, high} {
		if out := s.filled[side]; out != nil {
			out.value[key] = s.out.value[key] + float64(float64(missing)*each)
		}
	}
	return high - low
}

// bounds returns the least and the most that a column's value v could be, had no
// total or count lacked a member. One that is within rounding of a limit is that limit.
func (j *judge) bounds(column int, v float64) (low, high float64) {
	low, high = v, v
	for _, sh := range j.shadows {
		low, high = min(low, sh.out.value[column]), max(high, sh.out.value[column])
	}
	steps := len(j.cond.Steps)
	for _, limit := range j.limits {
		low, high = j.task.snap(steps, column, low, limit), j.task.snap(steps, column, high, limit)
	}
	return low, high
}
