package oldstate

import (
	"slices"

	"github.com/windsnap/windsnap/internal/edge/upgrade/level3"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// want adds one picture's parts to a cut.
func (a *applier) want(id string, rule int, parts []plan.Part) {
	c := a.Cuts[id]
	if c == nil {
		c = &level3.Cut{ID: id}
	}
	if c.Rev != a.index {
		c = &level3.Cut{ID: id, Rev: a.index, Wants: slices.Clone(c.Wants)}
	}
	weight := level3.Weigh(a.Catalog(), parts)
	for _, part := range parts {
		c.Wants = addWant(c.Wants, level3.Want{Part: part, Weight: weight, Rule: rule})
	}
	a.Cuts[id], a.CutsAt = c, a.index
}

func (a *applier) settle(s level3.Settled) {
	if c := a.Cuts[s.Cut]; c == nil || c.Rev != s.Rev {
		return
	}
	a.CutsAt = a.index
	if len(s.Left) > 0 {
		a.Cuts[s.Cut] = &level3.Cut{ID: s.Cut, Rev: a.index, Wants: s.Left}
		return
	}
	delete(a.Cuts, s.Cut)
	for id := range a.Unsealed {
		if a.Alerts[id].Snapshot == s.Cut {
			delete(a.Unsealed, id)
		}
	}
}

// relay takes in other farms' cuts.
func (a *applier) relay(r *records.Relay) {
	if r.At <= a.RelayAt || a.Config == nil {
		return
	}
	relayed := map[string]int{}
	for _, c := range r.Cuts {
		if rev, ok := a.Relayed[c.ID]; !ok || rev != c.Rev {
			a.want(c.ID, 0, c.Parts)
		}
		relayed[c.ID] = c.Rev
	}
	a.Relayed, a.RelayAt = relayed, r.At
}

// addWant is level3.AddWant as it was.
func addWant(wants []level3.Want, w level3.Want) []level3.Want {
	for i := range wants {
		have := &wants[i]
		if !slices.Equal(have.Turbines, w.Turbines) || !slices.Equal(have.Kinds, w.Kinds) {
			continue
		}
		slack := 50 * sample.Millisecond
		if min(have.Weight, w.Weight) >= level3.Heavy {
			slack = 400 * sample.Millisecond
		}
		if hull := have.Span.Hull(w.Span); hull.Len()-w.Span.Len() <= slack {
			have.Span, have.Weight = hull, min(have.Weight, w.Weight)
			return wants
		}
	}
	return append(wants, w)
}
