package flow

import (
	"slices"

	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
)

// An alert of an edge that is out of reach comes to the ledger by way of headquarters. Only samples can disprove it, and not their absence.

// apartThrough returns the end of the last hole in which such an edge had input for the time that the run has come to, or zero.
func (r *run) apartThrough(believed *finding) (end sample.Time) {
	if !believed.isApart || r.isSilence(believed) {
		return 0
	}
	for g, list := range r.holes {
		var lacked sample.Spans
		for _, skip := range believed.Without {
			if skip.Group == g && skip.Unsure == "" && !believed.Unproven && !believed.isOfSensorIn(g) {
				lacked = lacked.Add(skip.Span)
			}
		}
		for _, hole := range list {
			if span := hole.Span.Clip(r.bearsOn(r.done, r.done)); !span.Empty() && !lacked.Covers(span) {
				end = max(end, hole.Span.To)
			}
		}
	}
	return end
}

// isOfSensorIn reports whether an alert is of one of a group's sensors. What it lacked of that group was then another's.
func (f *finding) isOfSensorIn(g sample.Group) bool { return f.Key.Sensor != 0 && f.isOf(g) }

// mayRestOnAChangeApart reports whether an alert that a run has not found may come of a change that such an edge has. That leaves no hole.
func (t *task) mayRestOnAChangeApart(farm *state.State, f *finding) bool {
	isOnChange := func(g sample.Group) bool { return t.catalog.Kinds[g.Kind].OnChange }
	return f.origin == absent && farm.WasJudgedApart(f.Time) && farm.AccountedThrough() < f.Time && !t.isSilence(f) && slices.ContainsFunc(t.raw, isOnChange)
}
