package index

import "github.com/windsnap/windsnap/internal/snapshot/records"

// IsVoid reports whether a revision was saved without its alert's rule. Any other partial one says what it lacks.
func (v *Revision) IsVoid() bool {
	return v.State == records.Partial && v.Sheets == nil && v.Derived == nil && !v.Pending && !v.Unchecked && !v.Uncompared && !v.InDoubt
}
