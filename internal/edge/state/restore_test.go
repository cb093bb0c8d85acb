package state_test

import (
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

func TestKindsOutliveARestoreOfHeadquarters(t *testing.T) {
	grown, restored := catalog.Reference(1, 1), catalog.Reference(1, 1)
	added := sample.KindID(len(grown.Kinds))
	grown.Kinds = append(grown.Kinds, catalog.Kind{ID: added, Name: "ice", Component: "blade", Count: 1})
	grown.Models[0].Kinds = append(slices.Clip(grown.Models[0].Kinds), added)
	restored.Version = 900

	s := state.New(1)
	s.Apply(1, &state.Command{Now: 1, Config: &records.Config{Version: 5, Catalog: grown}})
	s.Apply(2, &state.Command{Now: 2, Config: &records.Config{Version: 900, Catalog: restored}})
	if cat := s.Catalog(); cat.Version != 900 || len(cat.Kinds) != len(grown.Kinds) || cat.Has(cat.Farm(1).Turbine(1), added) {
		t.Errorf("version %d has %d kinds, want %d with the last in no model", cat.Version, len(cat.Kinds), len(grown.Kinds))
	}
}
