package records

import (
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

// Rehearsal asks a farm what a rule would have raised over the samples in its logs.
type Rehearsal struct {
	Condition plan.Condition
	Catalog   int // The version that the rule was checked against.
	Span      sample.Span
	// From is the lowest turbine to try. A rule across turbines has them all.
	From int
	// Records is set for a rule that records. Its recordings are then counted in place of alerts.
	Records *plan.Recording `cbor:",omitempty"`
}

// Rehearsed is what a Rehearsal found on as many turbines as one answer allows.
type Rehearsed struct {
	Places []RehearsedPlace
	Next   int // The From that goes on, or zero.
}

// RehearsedPlace is what a rule would have raised on one turbine or, if that is zero, across the farm.
type RehearsedPlace struct {
	Turbine int
	// Span is shorter than the one asked for if the farm is younger, or if that would be too much work.
	Span   sample.Span
	Alerts int
	First  []WouldRaise
	// Input is the share of the span for which the farm had the rule's input, averaged over that.
	Input float64
	// Tested says that the rule's tests had something to judge.
	Tested bool
	// Active counts the episodes that were open when the span began. Alerts lacks them.
	Active int `cbor:",omitempty"`
}

// WouldRaise is an alert of a Rehearsal.
type WouldRaise struct {
	Key      plan.Key
	Severity plan.Severity
	Time     sample.Time
	Value    float64
}
