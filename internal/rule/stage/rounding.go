package stage

import (
	"math"

	"github.com/windsnap/windsnap/internal/rule/plan"
)

// A value within its inputs' rounding of a limit is at that limit. Outputs keep their bits: only comparisons allow for it.
const (
	narrowError = 0x1p-24 // How far a float32 may be from the number that it stands for, as a share of that.
	sumError    = 0x1p-40 // The same for a window's sums.
	widestShare = 1e-3    // No more of a limit than this is put down to a float32's rounding.
)

// nearness is how close to a limit a value must be for its rounding to be worth working out.
func nearness(limit float64) float64 { return float64((math.Abs(limit) + 1) * widestShare) }

// IsAt reports whether a step's output of some size is within its inputs' rounding of a limit.
func IsAt(v, limit, size float64) bool {
	apart := math.Abs(v - limit)
	return apart <= nearness(limit) && (apart <= size*sumError || apart <= math.Abs(limit)*widestShare && !(apart > size*narrowError))
}

// snap returns the limit if a column's present value after so many steps is at it, and else the value.
func (t *Task) snap(steps, column int, v, limit float64) float64 {
	if !(math.Abs(v-limit) <= nearness(limit)) {
		return v
	}
	var isAt bool
	if steps == 0 {
		low, high := plan.Readings(limit)
		isAt = low <= v && v <= high
	} else {
		isAt = IsAt(v, limit, t.size(steps, column))
	}
	if isAt {
		return limit
	}
	return v
}

// size is how large the numbers behind a column's present value after so many steps are, in that value's unit.
// It is unknown if the value is, or if a window has only earlier ones.
func (t *Task) size(steps, column int) float64 {
	own := math.Abs(t.input(steps).latest(column, t.now))
	if own >= plan.ExactFrom {
		own *= sumError / narrowError
	}
	if !known(own) || !t.cond.Cancels(steps) {
		return own
	}
	if steps == t.received {
		return t.relay.size(column, t.now)
	}
	s, inputs := &t.cond.Steps[steps-1], unknown
	if s.Func == "" {
		return SizeAfter(s, own, t.size(steps-1, column))
	}
	for _, member := range t.levels[steps-1].inputs[column] {
		if !s.Counts() && known(t.input(steps-1).latest(member, t.now)) {
			inputs = AddSize(s, inputs, t.size(steps-1, member))
		}
	}
	return SizeAfter(s, own, inputs)
}

// AddSize adds a member's size to that of a step's other inputs, which is unknown if there are none. One that can't be told is infinite.
func AddSize(s *plan.Step, others, member float64) float64 {
	switch {
	case !known(member):
		return math.Inf(1)
	case !known(others):
		return member
	case s.Func == plan.Total:
		return others + member
	}
	return max(others, member)
}

// SizeAfter returns the size of a step's output, given its own and that of its inputs.
func SizeAfter(s *plan.Step, own, inputs float64) float64 {
	switch inputs = finite(inputs); {
	case s.Counts():
		return own
	case s.Percent:
		return 2 * (100 + own)
	case s.Wraps:
		return inUnit(s, 2*360)
	case s.Func == "": // What is subtracted is no larger than the input and the result together.
		return inUnit(s, 2*(inputs+math.Abs(s.Shift))) + own
	case s.Func == plan.Spread:
		return 2 * inputs
	}
	return max(inputs, own)
}

// limitsOf lists all that a rule's tests and its clearing compare the tested value with.
func limitsOf(c *plan.Condition) (limits []float64) {
	for _, test := range c.Tests {
		if test.HasLimit() && test.Check != plan.Above {
			limits = append(limits, test.Low)
		}
		if test.HasLimit() && test.Check != plan.Below {
			limits = append(limits, test.High)
		}
	}
	if c.Clear.Check != "" {
		limits = append(limits, c.Clear.Limit)
	}
	return limits
}

// sizes notes the size of each of a prefix's outputs, for the task that reads them.
type sizes struct {
	row  []float64
	kept kept
}

func (s *sizes) take(t *Task) {
	for column := range s.row {
		s.row[column] = finite(t.size(len(t.steps), column))
	}
	s.kept.add(t.now, s.row)
}
