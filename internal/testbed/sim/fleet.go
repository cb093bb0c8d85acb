package sim

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
)

// Sensors says which sensors each turbine has.
type Sensors string

// The sets of sensors.
const (
	// AllSensors are the 1,000 of the reference turbine.
	AllSensors Sensors = ""
	// Dense has 20 of those, all vibration, at 1 kHz.
	Dense Sensors = "dense"
	// Few has one sensor each of 11 kinds.
	Few Sensors = "few"
)

var (
	denseKinds = []string{"gearbox vibration", "main bearing vibration"}
	fewKinds   = []string{
		"gearbox bearing temp", "gearbox vibration", "main bearing temp", "generator winding temp", "converter module voltage",
		"transformer temp", "grid voltage", "power", "turbine state", "wind speed", "nacelle temp",
	}
)

// Check refuses a set of sensors that does not exist.
func (s Sensors) Check() error {
	if s != AllSensors && s != Dense && s != Few {
		return fmt.Errorf("there is no set of sensors called %q: choose %s or %s, or leave it out for the reference turbine's", s, Dense, Few)
	}
	return nil
}

// Shape is all that a fleet's catalogue follows from.
type Shape struct {
	Seed     uint64
	Turbines []int // Of each farm.
	AllFast  bool  // Every turbine reports everything at 100 Hz.
	Sensors  Sensors
	Wiring   Wiring
}

// Fleet returns the catalogue of equal farms of reference turbines.
func Fleet(seed uint64, farms, turbines int, allFast bool) *catalog.Catalog {
	return Shape{Seed: seed, Turbines: slices.Repeat([]int{turbines}, farms), AllFast: allFast}.Catalog()
}

// Catalog returns a fleet with uneven traffic. Of every 90 turbines in a farm, 2 report
// everything at 100 Hz and 16 at 10 Hz; the seed picks which.
func (s Shape) Catalog() *catalog.Catalog {
	cat := catalog.Reference(0, 0)
	for i, turbines := range s.Turbines {
		farm := catalog.Reference(1, turbines).Farms[0]
		farm.ID = i + 1
		s.drawRates(farm)
		cat.Farms = append(cat.Farms, farm)
	}
	switch s.Sensors {
	case Dense:
		makeDense(cat)
	case Few:
		keepFew(cat)
	}
	return s.Wiring.Declare(cat)
}

func (s Shape) drawRates(farm catalog.Farm) {
	turbines := len(farm.Turbines)
	fast, slow := (2*turbines+45)/90, (16*turbines+45)/90
	if s.AllFast {
		fast = turbines
	}
	order := make([]int, turbines)
	for i := range order {
		order[i] = i
	}
	key := derive(derive(s.Seed, saltRates), farm.ID)
	slices.SortFunc(order, func(a, b int) int { return cmp.Compare(derive(key, a), derive(key, b)) })
	for rank, i := range order {
		switch {
		case rank < fast:
			farm.Turbines[i].Hz = 100
		case rank < fast+slow:
			farm.Turbines[i].Hz = 10
		}
	}
}

// makeDense speeds up the dense kinds on every turbine. A turbine's own rate would hold for
// those too, so the fast and the slow turbines become models.
func makeDense(cat *catalog.Catalog) {
	const denseHz = 1000
	for i, kind := range cat.Kinds {
		if slices.Contains(denseKinds, kind.Name) {
			cat.Kinds[i].Hz = denseHz
		}
	}
	rates := []float64{0, 100, 10} // By model.
	for _, hz := range rates[1:] {
		cat.Models = append(cat.Models, variant(cat, fmt.Sprintf("reference at %g Hz", hz), func(k *catalog.Kind) bool {
			if k.Hz != denseHz {
				k.Hz = hz
			}
			return true
		}))
	}
	for _, farm := range cat.Farms {
		for i, t := range farm.Turbines {
			farm.Turbines[i].Model, farm.Turbines[i].Hz = slices.Index(rates, t.Hz), 0
		}
	}
}

// keepFew leaves the reference turbine's other kinds in no model. Headquarters starts with
// them, and a kind's id keeps its meaning for ever.
func keepFew(cat *catalog.Catalog) {
	cat.Models[0] = variant(cat, "few", func(k *catalog.Kind) bool {
		k.Count = 1
		return slices.Contains(fewKinds, k.Name)
	})
}

// variant returns a model with those of the first model's kinds that edit keeps. One whose
// rate or count it changes is added to the catalogue as a new kind.
func variant(cat *catalog.Catalog, name string, edit func(*catalog.Kind) (keep bool)) catalog.Model {
	model := catalog.Model{Name: name}
	for _, id := range cat.Models[0].Kinds {
		kind := cat.Kinds[id]
		if !edit(&kind) {
			continue
		}
		if kind.Hz != cat.Kinds[id].Hz || kind.Count != cat.Kinds[id].Count {
			kind.ID = sample.KindID(len(cat.Kinds))
			cat.Kinds = append(cat.Kinds, kind)
		}
		model.Kinds = append(model.Kinds, kind.ID)
	}
	slices.Sort(model.Kinds)
	return model
}
