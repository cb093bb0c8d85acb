package flow

import (
	"slices"

	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// An alert of an edge that is out of reach comes to the ledger by way of headquarters. Only samples can disprove it, and not their absence.
// The same goes for one of a time in which the farm seems to have been down: its edge may have stopped before any of that was on a disk.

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

// unkeptThrough returns the end of such a time, if the run has come into one and has no input at all, or else zero.
// A hole of only some sensors may be of samples that were moved to their right times.
func (r *run) unkeptThrough(believed *finding) (end sample.Time) {
	if !r.wasDeaf(r.done) || r.isSilence(believed) {
		return 0
	}
	for _, g := range r.raw {
		i := slices.IndexFunc(r.holes[g], func(hole series.Hole) bool {
			return hole.Span.Has(r.done) && !hole.Some && hole.Reason != records.SourceDropped
		})
		if i < 0 {
			return 0
		}
		end = max(end, r.holes[g][i].Span.To)
	}
	return end
}

// declareUnkept lists that time as unjudged, since an alert has shown that the farm had samples then.
// A gateway would send those again, and an edge that is away may bring them back.
func (r *run) declareUnkept(believed *finding) {
	isSent := func(g sample.Group) bool {
		return len(r.catalog.Kinds[g.Kind].Nodes)+len(r.catalog.Kinds[g.Kind].Registers) == 0
	}
	for _, span := range r.deaf {
		if span.Has(r.done) && !believed.isApart && !slices.ContainsFunc(r.raw, isSent) {
			r.unjudged = r.unjudged.Add(span)
		}
	}
}

func (r *run) wasDeaf(at sample.Time) bool { return r.deaf.Meets(sample.Span{From: at - 1, To: at}) }

// cameUnweighed reports whether the ledger has got such an alert since the run began. Its time is judged again for that.
func (r *run) cameUnweighed(farm *state.State, alert state.Dated) bool {
	return farm.Alerts[alert.ID].Standing == records.Provisional && (farm.WasJudgedApart(alert.Time) || r.wasDeaf(alert.Time)) &&
		!slices.ContainsFunc(r.toldOf, func(f *finding) bool { return f.id == alert.ID })
}

// isOfSensorIn reports whether an alert is of one of a group's sensors. What it lacked of that group was then another's.
func (f *finding) isOfSensorIn(g sample.Group) bool { return f.Key.Sensor != 0 && f.isOf(g) }

// mayRestOnAChangeApart reports whether an alert that a run has not found may come of a change that such an edge has. That leaves no hole.
func (t *task) mayRestOnAChangeApart(farm *state.State, f *finding) bool {
	isOnChange := func(g sample.Group) bool { return t.catalog.Kinds[g.Kind].OnChange }
	return f.origin == absent && farm.WasJudgedApart(f.Time) && farm.AccountedThrough() < f.Time && !t.isSilence(f) && slices.ContainsFunc(t.raw, isOnChange)
}
