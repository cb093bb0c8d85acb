package plan

import (
	"math"
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
)

// HasWorst reports whether the values of an alert of some severity can be ranked: it has a limit to go beyond.
func (c *Condition) HasWorst(severity Severity) bool {
	return slices.ContainsFunc(c.Tests, func(t Test) bool {
		return t.Severity == severity && (t.Check == Above || t.Check == Below || t.Check == Outside)
	})
}

// Excess returns how far a value lies beyond the limits of some severity. It is negative inside them, and the same for all values unless HasWorst.
func (c *Condition) Excess(severity Severity, value float64) float64 {
	excess := math.Inf(-1)
	for i := range c.Tests {
		t := &c.Tests[i]
		if t.Severity == severity && (t.Check == Above || t.Check == Outside) {
			excess = max(excess, value-t.High)
		}
		if t.Severity == severity && (t.Check == Below || t.Check == Outside) {
			excess = max(excess, t.Low-value)
		}
	}
	return excess
}

// Patience returns the longest for which a test of some severity waits before it raises an alert.
func (c *Condition) Patience(severity Severity) (longest sample.Time) {
	for i := range c.Tests {
		if t := &c.Tests[i]; t.Severity == severity {
			longest = max(longest, t.For+t.Within)
		}
	}
	return longest
}
