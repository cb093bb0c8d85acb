package direct

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
)

func (f *farm) importSheet(sheet string) {
	table := *f.table.Load()
	table.Catalog = must.Get(catalog.Import(f.Catalog(), strings.NewReader(sheet), strings.NewReader(layout)))
	f.SetCatalog(table.Catalog)
	f.table.Store(&table)
}

// The new connection comes too late for this test, so all that follows the import is the old one's.
func TestAnOldConnectionGoesOnWithASensorThatIsReadAsBefore(t *testing.T) {
	const head, others = "name,unit,hz,on change,node,aliases\n", "\ncounter,,10,yes,i=2,\ndoor,,10,yes,i=3,"
	for row, goesOn := range map[string]bool{
		"ticks,s,10,no,i=1,":     true, // It has a new id.
		"beats,,10,no,i=1,ticks": true,
		"ticks,,5,no,i=1,":       true,
		"ticks,,10,no,i=9,":      false,
		"ticks,s,10,no,i=9,":     false,
	} {
		t.Run(row, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newFarm(t, false)
				f.connectsIn.Store(int64(5 * time.Second))
				f.importSheet(head + row + others)
				after := sample.Span{From: sample.Now(), To: sample.Now() + 2*sample.Second}
				time.Sleep(3 * time.Second)
				got, cat := 0, f.Catalog()
				sensor, _ := cat.Names().Lookup(cat.Farm(1).Turbine(1), "ticks")
				for r := range sample.Runs(f.Read(1, sensor.Kind, after).Runs) {
					got += r.Count
				}
				if want := map[bool]int{true: 20}[goesOn]; got != want {
					t.Errorf("after the import of %q it has %d samples, want %d", row, got, want)
				}
			})
		})
	}
}

func TestAnImportThatAddsASensorLeavesNoGapInTheOthers(t *testing.T) {
	for _, standby := range []string{"b", ""} {
		synctest.Test(t, func(t *testing.T) {
			f := newFarm(t, false)
			f.place("a", standby)
			time.Sleep(time.Second)
			f.connectsIn.Store(int64(700 * time.Millisecond))
			f.importSheet(sensors + "\nfan,,1,yes,i=4")
			if f.checkWhole("a"); int(f.connections.Load()) != 1+len(standby) {
				t.Errorf("the turbine has %d connections", f.connections.Load())
			}
		})
	}
}

func TestAnImportThatOnlyGivesANewIDNeedsNoNewConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFarm(t, false)
		f.connectsIn.Store(int64(time.Hour))
		f.importSheet(strings.Replace(sensors, "ticks,,", "ticks,s,", 1))
		time.Sleep(time.Minute)
		if list := f.edges["a"].readers.Connections(); len(list) != 1 || !list[0].Connected || !list[0].Writing || f.connections.Load() != 2 {
			t.Errorf("the owner has %+v, and the turbine %d connections", list, f.connections.Load())
		}
	})
}

func TestTheStandbysOldConnectionMakesUpForAnOwnerThatDiesAtAnImport(t *testing.T) {
	onBothServers(t, func(f *farm) {
		f.connectsIn.Store(int64(700 * time.Millisecond))
		f.importSheet(sensors + "\nfan,,1,yes,i=4")
		f.kill("a")
		f.place("b", "c")
		if f.checkWhole("b"); f.connections.Load() != 2 {
			f.t.Errorf("the turbine has %d connections", f.connections.Load())
		}
	})
}

func TestAnOwnerThatHearsLateOfAnImportGoesByTheOthersStatus(t *testing.T) {
	onBothServers(t, func(f *farm) {
		f.edges["a"].frozen.Store(true)
		f.importSheet(sensors + "\nfan,,1,yes,i=4")
		time.Sleep(time.Second)
		f.place("b", "c")
		time.Sleep(15 * time.Second)
		f.edges["a"].missesAt.Store(int64(sample.Now()))
		f.edges["a"].frozen.Store(false)
		f.checkWhole("b")
	})
}
