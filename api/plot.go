package api

import (
	"encoding/json"
	"math"
	"strconv"

	"github.com/windsnap/windsnap/internal/sample"
)

// Trigger says what an alert's rule read and tested, for drawing.
type Trigger struct {
	Inputs []Stream `json:"inputs"` // The sensors that it read for this alert.
	Tested []Stream `json:"tested"` // The last step's outputs, or else Inputs.
	// SameScale says that Inputs can be held against the limits, as for a mean.
	SameScale bool    `json:"same_scale,omitempty"`
	Limits    []Limit `json:"limits"`
	Hold      float64 `json:"hold_s,omitempty"` // How long the test that fired had to be met.
}

// Limit is a value at which an alert of some severity is raised, or is cleared.
type Limit struct {
	Name  string `json:"name"` // A severity, or "clear".
	Above bool   `json:"above,omitempty"`
	Value Float  `json:"value"`
}

// Series is one stream over a span, thinned for drawing. Its times are seconds
// from the alert.
type Series struct {
	Stream Stream `json:"stream"`
	// Count, Min and Max are of all samples in the span. With no number among them,
	// Min and Max are NaN.
	Count int   `json:"count"`
	Min   Float `json:"min"`
	Max   Float `json:"max"`
	// AtAlert is the last sample at or before the alert, whatever the span. It is NaN in a gap.
	AtAlert Float `json:"at_alert"`
	// Times and Values are each bucket's lowest, highest and last sample, and the
	// nearest one beyond each end. A value of NaN breaks the line.
	Times  []float64 `json:"times,omitempty"`
	Values Values    `json:"values,omitempty"`
	// Flagged has a time for each bucket with a bad or uncertain sample.
	Flagged []float64    `json:"flagged,omitempty"`
	Gaps    [][2]float64 `json:"gaps,omitempty"`
}

// Values is finite numbers and NaN, which is null in JSON.
type Values []float64

// MarshalJSON writes a value that a float32 holds as sample.AppendNarrow does.
func (values Values) MarshalJSON() ([]byte, error) {
	b := append(make([]byte, 0, 2+10*len(values)), '[')
	for i, v := range values {
		if i > 0 {
			b = append(b, ',')
		}
		switch {
		case math.IsNaN(v):
			b = append(b, "null"...)
		case float64(float32(v)) == v:
			b = sample.AppendNarrow(b, v)
		default:
			b = strconv.AppendFloat(b, v, 'g', -1, 64)
		}
	}
	return append(b, ']'), nil
}

// UnmarshalJSON reads what MarshalJSON writes.
func (values *Values) UnmarshalJSON(data []byte) error {
	var list []*float64
	err := json.Unmarshal(data, &list)
	*values = make(Values, len(list))
	for i, v := range list {
		if (*values)[i] = math.NaN(); v != nil {
			(*values)[i] = *v
		}
	}
	return err
}
