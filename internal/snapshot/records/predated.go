package records

import "github.com/windsnap/windsnap/internal/sample"

// Predated is samples that came after a rule's condition began, and are dated before that, so that it has not judged them.
// Nothing shows whether they were delayed, or their clocks are slow.
type Predated struct {
	Span     sample.Span // Their times. It ends when the condition began.
	Turbines []int
}
