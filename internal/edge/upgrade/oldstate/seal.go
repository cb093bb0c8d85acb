package oldstate

import (
	"slices"

	"github.com/windsnap/windsnap/internal/edge/upgrade/level3"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

func (a *applier) seal(s level3.Seals) {
	if !a.Unsealed[s.Alert] {
		return
	}
	alert := a.Alerts[s.Alert]
	// One task's seals are kept together, because they share its skips.
	later := len(s.Seals) > len(alert.Seals)
	for step, have := range alert.Seals {
		if step >= len(s.Seals) || saysMore(have, s.Seals[step]) {
			return
		}
		later = later || saysMore(s.Seals[step], have)
	}
	if !later {
		return
	}
	a.revise(s.Alert, func(alert *Alert) { alert.Seals = alert.asRaised(s.Seals) })
	if sealed(&a.Alerts[s.Alert].Alert, len(a.Rules[alert.Watch].Plan.Steps)) {
		delete(a.Unsealed, s.Alert)
	}
}

// asRaised makes seals describe the input from which the alert was raised. After a failover,
// the task that seals may have had more or less, and its steps would not give the alert's value.
func (a *Alert) asRaised(seals []records.Seal) []records.Seal {
	last := len(seals) - 1
	before := sample.Span{To: min(a.Time, seals[0].Through)}
	own := clipSkips(a.Skips, before)
	if slices.Equal(own, clipSkips(seals[last].Skips, before)) {
		return seals
	}
	seals = slices.Clone(seals)
	seals[last].Skips = append(own, clipSkips(seals[last].Skips, sample.Span{From: before.To, To: sample.Forever})...)
	for i := range seals {
		seals[i].Rebuilt = true
	}
	return seals
}

func clipSkips(skips []records.Skip, span sample.Span) (out []records.Skip) {
	for _, skip := range skips {
		if skip.Span = skip.Span.Clip(span); !skip.Span.Empty() {
			out = append(out, skip)
		}
	}
	return out
}

func saysMore(a, b records.Seal) bool {
	return a.Through > b.Through || a.Through == b.Through && a.Ended && !b.Ended
}

// sealed reports whether all of an alert's stages are sealed to the end of its window.
func sealed(a *records.Alert, steps int) bool {
	return steps == 0 || len(a.Seals) == steps && a.Seals[steps-1].Through >= plan.Window(a.Time).To
}
