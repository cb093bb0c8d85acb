package state

import (
	"slices"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/cut"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

// A cut asks for a turbine's sensor under each id that it has had, so headquarters may have a piece which says that one had no samples.
// An import that gives that id back gives it the sensor's past too. A later cut of that time must replace the piece.
// So must one after an import that brings retired sensors back, since any samples of their time away are served from then on.

// regained returns, by turbine, the kinds that an import gives back.
func (a *applier) regained(was *Import, next *catalog.Catalog) map[int]sample.Kinds {
	all := map[int]sample.Kinds{}
	for turbine, before := range was.Turbines {
		var had sample.Kinds
		for _, earlier := range a.Imports {
			had = had.Or(earlier.Turbines[turbine].Kinds)
		}
		if back := fittingOf(next, a.Farm, turbine).Kinds.Minus(before.Kinds).And(had); back != "" {
			all[turbine] = back
		}
	}
	var grown []sample.KindID
	for kind, count := range was.Members {
		if count < next.Kinds[kind].Count {
			grown = append(grown, kind)
		}
	}
	if farm := next.Farm(a.Farm); farm != nil && grown != nil {
		for _, t := range farm.Turbines {
			if back := fittingOf(next, a.Farm, t.ID).Kinds.And(sample.KindsOf(grown...)); back != "" {
				all[t.ID] = all[t.ID].Or(back)
			}
		}
	}
	return all
}

// regainedIn returns the shares of some parts that lie before such an import.
func (s *State) regainedIn(parts []plan.Part) (shares []plan.Part) {
	for _, was := range s.Imports {
		for _, part := range parts {
			past := part.Span.Clip(sample.Span{To: was.At + 1})
			if past.Empty() || len(was.Regained) == 0 {
				continue
			}
			for _, turbine := range part.Turbines {
				kinds := slices.Collect(was.Regained[turbine].And(sample.KindsOf(part.Kinds...)).All())
				if n := len(shares); n > 0 && shares[n-1].Span == past && slices.Equal(shares[n-1].Kinds, kinds) && !slices.Contains(shares[n-1].Turbines, turbine) {
					shares[n-1].Turbines = append(shares[n-1].Turbines, turbine)
				} else if len(kinds) > 0 {
					shares = append(shares, plan.Part{Farm: part.Farm, Turbines: []int{turbine}, Kinds: kinds, Span: past, Exact: true})
				}
			}
		}
	}
	return shares
}

// wantRegained has a cut ask afresh for those.
func (a *applier) wantRegained(id string, rule int, parts []plan.Part) {
	shares := a.regainedIn(parts)
	if len(shares) == 0 {
		return
	}
	if a.LateAt != a.Index {
		a.list(Late{}) // So that the source stages come to this edition.
	}
	a.forgetOwed()
	c, weight := a.change(id), cut.Weigh(a.Catalog(), parts)
	for _, share := range shares {
		c.Wants = cut.AddWant(c.Wants, cut.Want{Part: share, Rule: rule, Weight: weight, Edition: a.Index, Replaces: true})
	}
}
