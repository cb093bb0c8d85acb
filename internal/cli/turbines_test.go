package cli_test

import (
	"testing"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/catalog"
)

func TestTurbinesGoByTheirNames(t *testing.T) {
	sh := newShell(t)
	cat := catalog.Reference(2, 3)
	cat.Farms[1].Turbines[2].Name = "HOT_T10"
	must.Get(sh.SetCatalog(t.Context(), cat))
	sh.run("alerts,shelve,--turbine,hot_t10,--for,1h,--reason,crew", "farm 2, turbine 3 (HOT_T10)")
	sh.run("alerts,shelves", "farm 2, turbine 3 (HOT_T10)")
	sh.run("fleet,sensors,HOT_T10", "Farm 2, turbine 3 (HOT_T10):")
	sh.run("snapshot,take,--turbine,HOT_T10,--turbine,2", "Farm 2, turbines 2-3 (2 to HOT_T10):")
	sh.run("snapshot,list", "farm 2, turbines 2-3 (2 to HOT_T10)")
	sh.run("snapshot,take,--turbine,HOT_T10,--farm,1", "error:", `farm 1 has no turbine "HOT_T10": that is on farm 2`)
	sh.run("alerts,shelve,--turbine,T3,--farm,2,--for,1h,--reason,crew", `error: farm 2 has no turbine "T3"`)
	sh.run("alerts,shelve,--turbine,T2,--farm,1,--for,1h,--reason,crew", "farm 1, turbine 2")
	sh.run("tokens,add,scada,--role,gateway,--turbines,1,--turbines,HOT_T10,--json", `"farm": 2`, "1,\n    3\n")
	sh.run("alerts,list,--turbine,T2", "error: several farms have a turbine")
	sh.run("alerts,list,--turbine,HOT_T10,--farm,1", `error: farm 1 has no turbine "HOT_T10"`)
	sh.run("alerts,list,--turbine,HOT", `error: no turbine is called "HOT"`)
}
