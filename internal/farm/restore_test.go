package farm_test

import (
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/farm"
	"github.com/windsnap/windsnap/internal/report"
	"github.com/windsnap/windsnap/internal/sample"
)

func TestKindsOutliveARestoreOfHeadquarters(t *testing.T) {
	grown, restored := catalog.Reference(1, 1), catalog.Reference(1, 1)
	added := sample.KindID(len(grown.Kinds))
	grown.Kinds = append(grown.Kinds, catalog.Kind{ID: added, Name: "ice", Component: "blade", Count: 1})
	grown.Models[0].Kinds = append(slices.Clip(grown.Models[0].Kinds), added)
	restored.Version = 900

	s := farm.New(1)
	s.Apply(1, &farm.Command{Now: 1, Config: &report.Config{Version: 5, Catalog: grown}})
	s.Apply(2, &farm.Command{Now: 2, Config: &report.Config{Version: 900, Catalog: restored}})
	if cat := s.Catalog(); cat.Version != 900 || len(cat.Kinds) != len(grown.Kinds) || cat.Has(cat.Farm(1).Turbine(1), added) {
		t.Errorf("version %d has %d kinds, want %d with the last in no model", cat.Version, len(cat.Kinds), len(grown.Kinds))
	}
}
