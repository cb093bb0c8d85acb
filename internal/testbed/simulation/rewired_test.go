package simulation

import (
	"strings"
	"testing"
	"testing/synctest"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
)

// The sheet first has the fan at the door's register, and the door at the meter's.
func TestAnEdgeThatMissesAnImportAddsNothingOfTheOldRegisters(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		run, finish := newRun(t, &script{seed: firstOfTurbines + 1, hq: 1, farms: 1, edges: 3, turbines: 3})
		defer finish()
		r := &readRun{run: run, controllers: controllers{origin: run.origin, open: sample.Spans{{From: 20 * second, To: 22 * second}}}, end: 40 * second}
		r.add(fault{kind: isolate, at: second, length: 29 * second, farm: 1, machine: 3})
		run.protocols = r.protocols
		r.build()
		r.importSheets(strings.NewReplacer("input 1", "input 0", "input 2", "input 1").Replace(registerSheet), modbusLayout)
		r.sleepUntil(0)
		r.begun = true
		go func() {
			r.sleepUntil(5 * second)
			_, err := r.groups[0].api.ImportCatalog(r.ctx, api.CatalogImport{Sensors: []byte(registerSheet)})
			r.check(err)
			r.sleepUntil(10 * second)
			r.addRules()
		}()
		r.perform()
		r.checkAll()
	})
}
