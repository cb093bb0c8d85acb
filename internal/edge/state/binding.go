package state

import (
	"bytes"
	"slices"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// binding is a version of a rule on one farm of its catalogue. It decides all that a task finds.
type binding struct {
	*records.Rule
	cat  *catalog.Catalog
	farm int
}

func (s *State) bindingOf(watch int) binding {
	rule, cat := s.RuleOf(watch)
	return binding{rule, cat, s.Farm}
}

// continues reports whether a rule's episodes go on from an earlier version: it has the same
// words under another catalogue, or calculates and tests the same, or came from it by such steps.
func (b binding) continues(old binding) bool {
	if b.Trial != old.Trial || old.Plan.Check(old.cat) != nil {
		return false
	}
	sameMembers := !b.Plan.AcrossTurbines() || slices.Equal(b.Plan.Watched(b.cat, b.farm), old.Plan.Watched(b.cat, b.farm))
	return b.SharesOrigin(old.Rule) || b.Text == old.Text || sameMembers && bytes.Equal(b.Arithmetic(), old.Arithmetic())
}

// sameWork returns a test of whether two bindings find the same alerts in the task of a turbine or, with zero, of the farm.
func sameWork(x, y binding) func(turbine int) bool {
	kinds := x.Plan.InputKinds(plan.Key{}, len(x.Plan.Steps))
	if !bytes.Equal(x.Arithmetic(), y.Arithmetic()) || !sameKinds(x.cat, y.cat, kinds) {
		return func(int) bool { return false }
	}
	byFeeder, byNeighbours := x.Plan.Uses(plan.Feeder), x.Plan.Uses(plan.Neighbours)
	differs := func(id int) bool {
		was, is := x.cat.Farm(x.farm).Turbine(id), y.cat.Farm(y.farm).Turbine(id)
		return was == nil || is == nil || was.Hz != is.Hz ||
			byFeeder && was.Feeder != is.Feeder || byNeighbours && !slices.Equal(was.Neighbours, is.Neighbours) ||
			slices.ContainsFunc(kinds, func(kind sample.KindID) bool { return x.cat.Has(was, kind) != y.cat.Has(is, kind) })
	}
	stations := x.cat.StationsWith(x.farm, x.Plan.StationKinds())
	if !slices.Equal(stations, y.cat.StationsWith(y.farm, y.Plan.StationKinds())) || slices.ContainsFunc(stations, differs) {
		return func(int) bool { return false }
	}
	return func(turbine int) bool {
		if turbine != 0 {
			return !differs(turbine)
		}
		watched := x.Plan.Watched(x.cat, x.farm)
		return slices.Equal(watched, y.Plan.Watched(y.cat, y.farm)) && !slices.ContainsFunc(watched, differs)
	}
}

// sameKinds reports whether two catalogues say the same of some kinds, as far as stages look.
func sameKinds(x, y *catalog.Catalog, kinds []sample.KindID) bool {
	lastX, lastY := map[string]sample.KindID{}, map[string]sample.KindID{}
	for _, id := range kinds {
		was, is := &x.Kinds[id], &y.Kinds[id]
		// Peers are matched by name, so namesakes must stay so.
		namesakeX, hasX := lastX[was.Name]
		namesakeY, hasY := lastY[is.Name]
		if hasX != hasY || namesakeX != namesakeY {
			return false
		}
		lastX[was.Name], lastY[is.Name] = id, id
		// Tasks may be shared out by component. Only a kind that says so has changed its own, and not been taken for another.
		hasMoved := was.Component != is.Component && len(was.FormerComponents)+len(is.FormerComponents) > 0
		if hasMoved || was.Count != is.Count || was.Hz != is.Hz || was.OnChange != is.OnChange || was.Min != is.Min || was.Max != is.Max {
			return false
		}
	}
	return true
}
