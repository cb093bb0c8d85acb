package web_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
	"github.com/windsnap/windsnap/internal/web/webtest"
)

// equip has farm 1 report some like edges.
func equip(b *webtest.Backend, edges, cores int, memory int64) {
	health := records.Health{Edges: slices.Repeat([]records.EdgeHealth{{Cores: cores, MemoryLimit: memory}}, edges)}
	b.With(func(s *webtest.State) { s.Fleet.Farms = []model.Farm{{ID: 1, LinkUp: true, Health: health}} })
}

func confirmed(format string, args ...any) api.RuleRequest {
	return api.RuleRequest{Text: fmt.Sprintf(format, args...), Confirm: true}
}

func TestARuleThatIsTooLargeByItselfIsRefused(t *testing.T) {
	_, site := headquarters(t)
	// Its samples are few, but a step remembers every tick.
	slow := catalog.Reference(1, 16)
	for i := range slow.Farms[0].Turbines {
		slow.Farms[0].Turbines[i].Hz = 1
	}
	must.Get(site.ImportCatalog(t.Context(), api.CatalogImport{Layout: slow.LayoutSheet()}))
	refused(t, errOf(site.AddRule(t.Context(), confirmed("read all sensors | change over 1 hour | warn if above 5000"))), api.CodeRuleRefused, "GB of memory")
}

func TestRulesAreAddedUpAgainstTheFarmsMemory(t *testing.T) {
	backend, site := headquarters(t)
	const text = "read gearbox bearing temp | rolling mean 30 min | warn if above %d" // About 0.27 GB.
	ctx := t.Context()
	equip(backend, 3, 2, 1536<<20)
	first := must.Get(site.AddRule(ctx, confirmed(text, 90)))
	must.Get(site.AddRule(ctx, confirmed(text, 91)))
	must.Get(site.AddRule(ctx, confirmed(text, 92)))
	refused(t, errOf(site.AddRule(ctx, confirmed(text, 93))), api.CodeConflict, "of 1.00 GB that its 3 edges can spare")
	larger := api.CatalogImport{Layout: catalog.Reference(2, 150).LayoutSheet()}
	refused(t, errOf(site.ImportCatalog(ctx, larger)), api.CodeConflict, "farm 1 has no room")

	equip(backend, 4, 2, 1536<<20)
	must.Get(site.AddRule(ctx, confirmed(text, 93)))

	// A farm that has shrunk takes any change that asks no more of it.
	equip(backend, 1, 2, 1536<<20)
	must.Get(site.ChangeRule(ctx, first.ID, confirmed(text, 80)))
	equal(t, "remove", site.RemoveRule(ctx, first.ID), nil)
	refused(t, errOf(site.UndoRule(ctx, first.ID)), api.CodeConflict, "farm 1 has no room")
}

func TestRulesAreAddedUpAgainstTheFarmsProcessors(t *testing.T) {
	backend, site := headquarters(t)
	equip(backend, 3, 1, 1<<40)
	var err error
	added := 0
	for ; err == nil && added < 100; added++ {
		_, err = site.AddRule(t.Context(), confirmed("read all sensors | warn if above %d", 1e6+added))
	}
	refused(t, err, api.CodeConflict, "processor cores")
	// Of the one core, each rule takes about 0.36, and the channels that they share 0.14.
	equal(t, "rules that fit", added-1, 2)
}

func TestARuleAcrossTurbinesMustFitOneEdge(t *testing.T) {
	backend, site := headquarters(t)
	equip(backend, 10, 2, 512<<20)
	must.Get(site.AddRule(t.Context(), confirmed("read gearbox bearing temp | rolling mean 30 min | warn if above 90")))
	across := confirmed("read gearbox bearing temp | rolling mean 30 min | compare with farm | warn if above 8")
	refused(t, errOf(site.AddRule(t.Context(), across)), api.CodeConflict, "runs on one edge")
}
