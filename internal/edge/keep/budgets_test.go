package keep_test

import (
	"testing"

	"github.com/windsnap/windsnap/internal/edge/edgetest"
	"github.com/windsnap/windsnap/internal/sample"
)

func TestWhatASmallerLogHasDroppedIsCopiedAgainOnceItIsWanted(t *testing.T) {
	story(t, func(f *farm) {
		f.machines["b"] = edgetest.NewMachineWithBudget(f.t, f.world, "b", f.powerOff("b"), 0)
		f.machines["b"].Commit = f.Commit
		f.machines["b"].Start(f.t, edges)
		f.machines["b"].Log.Pin()
		f.rejoin("b")
		old := f.send("c", 1)
		for range 30 {
			f.run(5)
			f.send("c", 1)
		}
		f.want(old, 1, "a")
		f.wantSpare("a", true)

		wanted := map[sample.Group]sample.Spans{}
		for kind := range old.Kinds.All() {
			wanted[sample.Group{Turbine: 1, Kind: kind}] = sample.Spans{old.Span}
		}
		for _, m := range f.machines {
			m.Log.Pin(wanted)
		}
		f.wantSpare("a", false)
		f.run(10)
		f.machines["b"].Log.Pin(wanted) // The same again is no news.
		f.want(old, 1, "a", "b")
		f.wantSpare("a", true)
	})
}
