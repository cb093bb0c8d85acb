package stage

import "github.com/windsnap/windsnap/internal/sample"

// Unfed returns a view of the task at a later time, if no sample comes by then. It is only for Coverage and CountSensors.
func (t *Task) Unfed(at sample.Time) *Task {
	later := *t
	later.now = max(t.now, at)
	return &later
}
