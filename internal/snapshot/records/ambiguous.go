package records

import "github.com/windsnap/windsnap/internal/sample"

// Ambiguous is samples that fit both sides of a clock's step, or may be out of step with a rule's others. It lacks any alert that only other times would give.
type Ambiguous struct {
	Span     sample.Span // The times that they were given.
	Turbines []int
}
