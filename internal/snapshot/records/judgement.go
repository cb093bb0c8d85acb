package records

import (
	"math"

	"github.com/windsnap/windsnap/internal/sample"
)

// Judgement is what late input can change of an alert, other than its end, as of some Rev.
type Judgement struct {
	Rev      int
	Rejudged sample.Time `cbor:",omitempty"`
	Standing Standing
	Reason   string `cbor:",omitempty"`
	Value    float64
	Cleared  sample.Time `cbor:",omitempty"`
}

// Judgement returns the alert's.
func (a *Alert) Judgement() Judgement {
	return Judgement{Rev: a.Rev, Rejudged: a.Rejudged, Standing: a.Stands(), Reason: a.StandingReason, Value: a.Value, Cleared: a.Cleared}
}

// Differs reports whether only one of two is a withdrawal, or their values differ.
func (j Judgement) Differs(other Judgement) bool {
	return (j.Standing == Withdrawn) != (other.Standing == Withdrawn) || math.Float64bits(j.Value) != math.Float64bits(other.Value)
}

// Overrules reports whether it is no earlier than another. A Rev alone doesn't say, since a ledger from a disk image counts those again.
func (j Judgement) Overrules(other Judgement) bool {
	return j.Rejudged > other.Rejudged || j.Rejudged == other.Rejudged && j.Rev >= other.Rev
}
