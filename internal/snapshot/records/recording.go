package records

import "github.com/windsnap/windsnap/internal/sample"

// Rings reports whether a rule's alerts are shown. Those of a trial, and of a rule that records, stay in their farm's ledger.
func (r *Rule) Rings() bool { return !r.Trial && r.Plan.Records == nil }

// Recorded counts what a rule that records has asked of one farm. LeftOut found no room in its budget, the last of them at LeftOutAt.
type Recorded struct {
	Taken, LeftOut int
	LeftOutAt      sample.Time `cbor:",omitempty"`
}
