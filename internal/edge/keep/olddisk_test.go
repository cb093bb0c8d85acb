package keep_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// An edge has its own audit only once it is led, and up to a second after it is given work.
func TestAnOldDiskIsDoubtedBeforeItsOwnEdgeKnows(t *testing.T) {
	for _, isOld := range []bool{true, false} {
		story(t, func(f *farm) {
			old := f.machines["a"].Disk.CrashClone(vfs.CrashCloneCfg{})
			s := f.send("c", 1)
			time.Sleep(2 * time.Second)
			f.audit(edges...)
			f.powerOff("b")
			disk := f.powerOff("a")
			if isOld {
				disk = old
			}
			time.Sleep(time.Second)
			f.start("a", disk)
			time.Sleep(time.Second)
			for _, asker := range []string{"a", "c"} {
				f.machines[asker].ReadFrom(f.Read)
				had := f.machines[asker].Keeper.Gather(f.t.Context(), s.query())
				if isDoubted := had.MayHaveLostThrough() >= s.Span.To; isDoubted != isOld || s.isIn(had.Entries) == isOld {
					t.Errorf("with an old disk (%v), %s has %d entries, and doubts them: %v", isOld, asker, len(had.Entries), isDoubted)
				}
			}
		})
	}
}
