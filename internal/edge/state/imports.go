package state

import (
	"slices"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
)

// mostImports is how many imports that changed a farm's sensors or rates its ledger remembers.
const mostImports = 32

// Import is what one import took away, for reading the times before it. It is never changed.
type Import struct {
	At sample.Time
	// Rates has the earlier rate of each kind that it changed, and Turbines each turbine that it changed, as that was.
	Rates    map[sample.KindID]float64 `cbor:",omitempty"`
	Turbines map[int]Fitting           `cbor:",omitempty"`
	// Counts has the earlier number of places of each kind that it gave more.
	Counts map[sample.KindID]int `cbor:",omitempty"`
	// Members has the earlier count of each kind of which it retired some sensors, or brought some back.
	Members map[sample.KindID]int `cbor:",omitempty"`
	// Regained has, by turbine, the kinds that it gave back.
	Regained map[int]sample.Kinds `cbor:",omitempty"`
	Rewired  *Rewiring            `cbor:",omitempty"`
	// Marks has the earlier marks for no value of each report-on-change kind whose marks it may have changed.
	Marks map[sample.KindID]catalog.Marking `cbor:",omitempty"`
}

// Fitting is what a catalogue says of one turbine. It is zero if there is none.
type Fitting struct {
	_     struct{} `cbor:",toarray"`
	Kinds sample.Kinds
	Hz    float64
}

func fittingOf(cat *catalog.Catalog, farm, turbine int) Fitting {
	t := cat.Farm(farm).Turbine(turbine)
	if t == nil {
		return Fitting{}
	}
	return Fitting{Kinds: sample.KindsOf(cat.Models[t.Model].Kinds...), Hz: t.Hz}
}

// noteImport compares the catalogue in force with the next.
func (a *applier) noteImport(next *catalog.Catalog) {
	old := a.Catalog()
	if old == nil || old == next || a.Started == 0 {
		return
	}
	was := Import{At: a.now, Rates: map[sample.KindID]float64{}, Turbines: map[int]Fitting{}, Counts: map[sample.KindID]int{}, Members: map[sample.KindID]int{}}
	for i := range min(len(old.Kinds), len(next.Kinds)) {
		if old.Kinds[i].Hz != next.Kinds[i].Hz {
			was.Rates[sample.KindID(i)] = old.Kinds[i].Hz
		}
		if old.Kinds[i].Places() < next.Kinds[i].Count {
			was.Counts[sample.KindID(i)] = old.Kinds[i].Places()
		}
		if old.Kinds[i].Count != next.Kinds[i].Count && len(old.Kinds[i].Retired)+len(next.Kinds[i].Retired) > 0 {
			was.Members[sample.KindID(i)] = old.Kinds[i].Count
		}
	}
	for _, farm := range []*catalog.Farm{old.Farm(a.Farm), next.Farm(a.Farm)} {
		for i := 0; farm != nil && i < len(farm.Turbines); i++ {
			id := farm.Turbines[i].ID
			if fitting := fittingOf(old, a.Farm, id); fitting != fittingOf(next, a.Farm, id) {
				was.Turbines[id] = fitting
			}
		}
	}
	if a.notesRegained {
		was.Regained, was.Marks = a.regained(&was, next), changedMarks(old, next)
	}
	if a.logic >= Logic5 {
		was.Rewired = rewiringOf(old, next, a.Farm)
	}
	if len(was.Rates)+len(was.Turbines)+len(was.Counts)+len(was.Members)+len(was.Marks) > 0 || was.Rewired != nil {
		a.Imports = slices.Concat(a.Imports[max(0, len(a.Imports)-mostImports+1):], []Import{was})
	}
}

func changedMarks(old, next *catalog.Catalog) map[sample.KindID]catalog.Marking {
	earlier := map[sample.KindID]catalog.Marking{}
	for i := range min(len(old.Kinds), len(next.Kinds)) {
		if was := &old.Kinds[i]; was.OnChange && was.Marking() != next.Kinds[i].Marking() {
			earlier[sample.KindID(i)] = was.Marking()
		}
	}
	return earlier
}

// Declared is what the catalogues of some time said of a group.
type Declared struct {
	Span   sample.Span
	Listed bool
	Hz     float64
}

// DeclaredOf covers all time in rising order. It takes the catalogue in force, which must have the group's kind.
func DeclaredOf(cat *catalog.Catalog, imports []Import, farm int, g sample.Group) (list []Declared) {
	fitting, kindHz, end := fittingOf(cat, farm, g.Turbine), cat.Kinds[g.Kind].Hz, sample.Forever
	note := func(from sample.Time) {
		then := Declared{Span: sample.Span{From: from, To: end}, Listed: fitting.Kinds.Has(g.Kind), Hz: kindHz}
		if fitting.Hz > 0 {
			then.Hz = fitting.Hz
		}
		switch n := len(list); {
		case then.Span.Empty():
		case n > 0 && list[n-1].Listed == then.Listed && list[n-1].Hz == then.Hz:
			list[n-1].Span.From = from
		default:
			list = append(list, then)
		}
		end = min(end, from)
	}
	for _, was := range slices.Backward(imports) {
		note(was.At)
		if hz, changed := was.Rates[g.Kind]; changed {
			kindHz = hz
		}
		if earlier, changed := was.Turbines[g.Turbine]; changed {
			fitting = earlier
		}
	}
	note(-sample.Forever)
	slices.Reverse(list)
	return list
}
