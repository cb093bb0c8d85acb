package plan

import "slices"

// Drift is the ways in which members that leave a merge can move the tested value.
type Drift struct{ Down, Up bool }

// Or returns the ways of both.
func (d Drift) Or(other Drift) Drift { return Drift{d.Down || other.Down, d.Up || other.Up} }

// drift is how a merge moves when it loses a member. A mean goes on with those that it has.
func (s *Step) drift() Drift {
	return Drift{Down: s.Func == Max || s.Func == Peak || s.Func == Spread, Up: s.Func == Min}
}

// carry returns how a step's output moves when some of its input does.
func (s *Step) carry(d Drift) Drift {
	keepsOrder := s.Op != Difference && !slices.Contains([]Func{Spread, CountBelow, RMS, Peak, StdDev}, s.Func)
	if keepsOrder || d == (Drift{}) {
		return d
	}
	return Drift{Down: true, Up: true}
}

// Drift returns how the tested value can move when members leave the rule's Merge:
// with whole, all of some turbine's, and otherwise only some of them.
func (c *Condition) Drift(whole bool) (d Drift) {
	first := c.Merge()
	if first < 0 || first == len(c.Steps) {
		return d
	}
	later := c.Steps[first+1:]
	mergesAgain := slices.ContainsFunc(later, func(s Step) bool { return s.Group != "" })
	if !whole || !mergesAgain || c.Steps[first].Group != Turbine {
		d = c.Steps[first].drift()
	}
	for _, s := range later {
		d = s.carry(d)
		if whole && s.Group != "" {
			d = d.Or(s.drift())
		}
	}
	return d
}
