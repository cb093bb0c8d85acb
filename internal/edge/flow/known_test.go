//go:build known

package flow

import (
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
)

// These are expected to fail: see known/README.md.

// Few stories fail, such as 163, 344 and 604, so this needs -seeds.
func TestKnownWhateverGoesWrongOnlyHolesAreNamed(t *testing.T) {
	playByChance(t, (*chance).mishaps, (*chance).wantOnlyHolesNamed)
}

// wantOnlyHolesNamed checks that no confirmed alert finally names input which the farm has, unless it gives many holes as one.
func (c *chance) wantOnlyHolesNamed() {
	for _, alert := range c.alerts() {
		for _, skip := range alert.Without {
			var lacked sample.Spans
			for _, hole := range c.holesOf(skip.Group.Turbine) {
				lacked = lacked.Add(hole.Span)
			}
			isMany := len(lacked.Clip(skip.Span)) > listedHoles
			if alert.Standing == confirmed && !isMany && !lacked.Covers(skip.Span) {
				c.t.Errorf("the alert at %v s names %s of turbine %d, which lacks %q", (alert.Time - c.t0).Seconds(), c.tell(skip.Span), skip.Group.Turbine, c.tell(lacked...))
			}
		}
	}
}
