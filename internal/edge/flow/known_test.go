//go:build known

package flow

import (
	"testing"

	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// These are expected to fail: see known/README.md.

// The waiver gives the five holes as one span.
func TestKnownFiveHolesThatAreFilledAfterAFailoverAreNotNamed(t *testing.T) {
	story(t, hot+" | clear manually", func(f *farm) {
		starts := []sample.Time{5, 45, 85, 125, 165}
		var holes []series.Hole
		for _, at := range starts {
			holes = append(holes, series.Hole{Span: f.span(at, at+2), Reason: records.SourceSilent, Open: true})
		}
		f.lack(1, holes...)
		f.heatUp(1, 250, 300)
		f.runUntil(190)
		f.restart()
		for i, at := range starts {
			f.runUntil(195 + 5*sample.Time(i))
			f.lack(1, holes[i+1:]...)
			f.list(1, at, at+2)
		}
		f.runUntil(260)
		if alert := f.want(life{confirmed})[0]; len(alert.Without) > 0 {
			f.t.Errorf("it still names %v", alert.Without)
		}
	})
}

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
