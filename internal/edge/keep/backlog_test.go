package keep_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/edge/edgetest"
	"github.com/windsnap/windsnap/internal/sample"
)

func TestResendsWaitForRoomInTheMesh(t *testing.T) {
	const entries, most = 16, 10 << 20
	story(t, func(f *farm) {
		f.powerOff("a")
		disk := f.powerOff("b")
		taker := f.machines["c"]
		megabyte := edgetest.Batch(1, sample.Span{From: sample.Now() - 7*sample.Hour, To: sample.Now()})
		var acks atomic.Int32
		for range entries {
			if err := taker.Keeper.Keep(f.t.Context(), megabyte, func() { acks.Add(1) }); err != nil {
				f.t.Fatal(err)
			}
		}
		f.Evict("a")
		f.route("c")
		for range 100 {
			time.Sleep(10 * time.Millisecond)
			if backlog := taker.Mesh.Backlog("b"); backlog > most || entries*len(megabyte.Data) < most {
				f.t.Fatalf("%d bytes wait for an edge that takes none, of entries of %d", backlog, len(megabyte.Data))
			}
		}
		f.start("b", disk)
		time.Sleep(10 * time.Second)
		if acks.Load() != entries {
			f.t.Errorf("%d of %d entries are acknowledged", acks.Load(), entries)
		}
	})
}

func TestAnEntryCanBeKeptWhileItHasTwoWorkingDisks(t *testing.T) {
	story(t, func(f *farm) {
		canKeep := func() bool { return f.machines["c"].Keeper.CanKeep(1, sample.KindsOf(edgetest.NacelleTemp)) }
		whole := canKeep()
		f.machines["b"].Mesh.SetStalled(true, false)
		time.Sleep(time.Second)
		stalled := canKeep()
		f.Evict("b")
		f.route("c")
		replaced := canKeep()
		f.Evict("a")
		f.route("c")
		if alone := canKeep(); !whole || stalled || !replaced || alone {
			f.t.Errorf("whole %v, with its standby stalled %v, with that replaced %v, alone %v", whole, stalled, replaced, alone)
		}
	})
}
