package flow

import (
	"slices"

	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/rule/stage"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// undated returns the holes into which an alert's samples may yet move, if their clock proves fast, and reports whether to wait for that.
func (t *task) undated(farm *state.State, f *finding, now sample.Time) (without []records.Skip, wait bool) {
	if len(farm.Undated) == 0 || f.origin == inherited {
		return nil, false
	}
	// Samples that may yet move don't disprove a confirmed alert.
	if have := farm.Alerts[f.id]; f.origin == absent && (have == nil || have.Standing != records.Confirmed) {
		return nil, false
	}
	isSilence := stage.IsSilence(t.condition(), f.Severity, f.Value)
	for i := range farm.Undated {
		u := &farm.Undated[i]
		if !u.Span().Has(f.Time) || !slices.Contains(t.raw, u.Group) || isSilence && !mayBeHeardBy(u, f.Time) {
			continue
		}
		wait = wait || now < min(u.Until, f.Found+giveUpAfter)
		named := slices.ContainsFunc(f.Without, func(skip records.Skip) bool { return skip.Group == u.Group && !skip.Span.Clip(u.Hole).Empty() })
		if !named {
			without = append(without, records.Skip{Group: u.Group, Span: u.Hole, Undated: true})
		}
	}
	return without, wait
}

// mayBeHeardBy reports whether samples in doubt may have arrived just after a time. Once moved, they could count as heard before it.
func mayBeHeardBy(u *state.Undated, t sample.Time) bool {
	return u.Settled < t+series.Timely && t <= u.Arrived
}
