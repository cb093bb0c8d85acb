package level3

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
	// Counts has the earlier count of each kind that it gave more sensors.
	Counts map[sample.KindID]int `cbor:",omitempty"`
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
	if a.Level < Level3 || old == nil || old == next || a.Started == 0 {
		return
	}
	was := Import{At: a.now, Rates: map[sample.KindID]float64{}, Turbines: map[int]Fitting{}, Counts: map[sample.KindID]int{}}
	for i := range min(len(old.Kinds), len(next.Kinds)) {
		if old.Kinds[i].Hz != next.Kinds[i].Hz {
			was.Rates[sample.KindID(i)] = old.Kinds[i].Hz
		}
		if old.Kinds[i].Count < next.Kinds[i].Count {
			was.Counts[sample.KindID(i)] = old.Kinds[i].Count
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
	if len(was.Rates)+len(was.Turbines)+len(was.Counts) > 0 {
		a.Imports = slices.Concat(a.Imports[max(0, len(a.Imports)-mostImports+1):], []Import{was})
	}
}
