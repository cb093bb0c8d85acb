package plan

import (
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
)

// Adds reports whether the step is a total or a count.
func (s *Step) Adds() bool { return s.Func == Total || s.Func == CountAbove || s.Func == CountBelow }

// Merge returns the first step that merges a group other than by adding it up:
// len(Steps) if only the tests do, and -1 if nothing does.
func (c *Condition) Merge() int {
	i := slices.IndexFunc(c.Steps, func(s Step) bool { return s.Group != "" && !s.Adds() })
	if i < 0 && len(c.Tests) > 0 && c.Tests[0].Group != "" {
		return len(c.Steps)
	}
	return i
}

// Doubt returns how long a limit waits after a member left the rule's Merge, or came
// to it. It is zero unless that alone could take an extreme, there or in a later merge, across the limit.
func (c *Condition) Doubt(test *Test) (left, came sample.Time) {
	i := c.Merge()
	if i < 0 || i == len(c.Steps) || !test.HasLimit() {
		return 0, 0
	}
	drift := c.Drift(false).Or(c.Drift(true))
	if drift == (Drift{}) {
		return 0, 0
	}
	opposed := drift.Down && test.Check != Above || drift.Up && test.Check != Below
	windows, changes := Tick, false
	for _, s := range c.Steps[i:] {
		windows, changes = windows+s.Window, changes || s.Op == Change || s.Op == Rate
	}
	switch {
	case changes:
		return windows, windows
	case opposed:
		return Recall, 0
	}
	return 0, 0
}
