package direct

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/catalog"
)

func TestAnImportThatAddsASensorLeavesNoGapInTheOthers(t *testing.T) {
	for _, standby := range []string{"b", ""} {
		synctest.Test(t, func(t *testing.T) {
			f := newFarm(t, false)
			f.place("a", standby)
			time.Sleep(time.Second)
			f.connectsIn.Store(int64(700 * time.Millisecond))
			table := *f.table.Load()
			table.Catalog = must.Get(catalog.Import(f.Catalog(), strings.NewReader(sensors+"\nfan,,1,yes,i=4"), strings.NewReader(layout)))
			table.Catalog.Version = f.Catalog().Version + 1
			f.SetCatalog(table.Catalog)
			f.table.Store(&table)
			if f.checkWhole("a"); int(f.connections.Load()) != 1+len(standby) {
				t.Errorf("the turbine has %d connections", f.connections.Load())
			}
		})
	}
}
