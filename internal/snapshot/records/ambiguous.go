package records

import "github.com/windsnap/windsnap/internal/sample"

// Ambiguous is samples that fit both sides of a clock's step. A rule has judged them on one, and lacks any alert that only the other would give.
type Ambiguous struct {
	Span     sample.Span // The times that they were given.
	Turbines []int
}
