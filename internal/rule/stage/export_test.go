package stage

import "github.com/windsnap/windsnap/internal/sample"

func (s Scale) FollowsAStep() bool { return s.reach != 0 }

// FirstOutputs returns all of the first step's in a span.
func (t *Task) FirstOutputs(span sample.Span) (values []float64) {
	for _, row := range t.steps[0].kept.rows(span) {
		values = append(values, row...)
	}
	return values
}
