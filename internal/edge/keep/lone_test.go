package keep_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/edge/edgetest"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

func TestAnEdgeSaysForAsLongAsItHasEntriesOnOneDisk(t *testing.T) {
	story(t, func(f *farm) {
		isLone := func() bool { return f.machines["c"].Mesh.Statuses()["a"].Lone }
		disk := f.powerOff("b")
		f.send("a", 1)
		if time.Sleep(10 * time.Second); isLone() {
			t.Error("it says so while the entry may yet reach its standby")
		}
		if time.Sleep(15 * time.Second); !isLone() {
			t.Error("it says nothing of an entry that it has given up")
		}
		f.start("b", disk)
		f.audit(edges...)
		if time.Sleep(10 * time.Second); isLone() {
			t.Error("it still says so after the census")
		}
	})
}

// A full-size farm makes about 7 MB a second, and snapshots of the time without a quorum wait for all of that.
func TestWhatAnEdgeTookAloneIsCopiedFasterThanAFarmMakesIt(t *testing.T) {
	const bytes, rate = 8 << 20, 7 << 20
	story(t, func(f *farm) {
		disk := f.powerOff("b")
		ctx, giveUp := context.WithCancel(f.t.Context())
		for sent := 0; sent < bytes; time.Sleep(time.Millisecond) {
			e := edgetest.Batch(1, sample.Span{From: sample.Now() - 10*sample.Minute, To: sample.Now()})
			must.Do(f.machines["a"].Keeper.Keep(ctx, e, func() {}))
			sent += len(e.Data)
		}
		giveUp()
		time.Sleep(25 * time.Second)
		f.start("b", disk)
		f.audit(edges...)
		awaitCopies := func(least int64) time.Time {
			for end := time.Now().Add(time.Minute); f.machines["b"].Log.Usage().Memory < least && time.Now().Before(end); {
				time.Sleep(10 * time.Millisecond)
			}
			return time.Now()
		}
		if first := awaitCopies(1); awaitCopies(bytes).Sub(first) > bytes*time.Second/rate {
			t.Errorf("the copies took %v", time.Since(first))
		}
	})
}

// keptSingly has edge a take an entry during 35 s without a quorum, and tell the ledger before any census. It returns that, and b's disk.
func keptSingly(f *farm) (*sent, *vfs.MemFS) {
	for _, m := range f.machines {
		m.ReadFrom(f.Read)
	}
	f.send("a", 1)
	time.Sleep(time.Second)
	f.audit(edges...)
	disk, began := f.powerOff("b"), sample.Now()
	time.Sleep(time.Second)
	ctx, giveUp := context.WithTimeout(f.t.Context(), time.Second)
	defer giveUp()
	lone := &sent{Entry: edgetest.Batch(1, sample.Span{From: sample.Now() - edgetest.Period, To: sample.Now()})}
	must.Do(f.machines["a"].Keeper.Keep(ctx, lone.Entry, func() {}))
	time.Sleep(34 * time.Second)
	f.send("a", 1)
	time.Sleep(time.Second)
	f.audit("a")
	f.Apply(state.Command{Report: &state.Report{Edge: "c", Heard: sample.Spans{{From: began, To: sample.Now()}}}})
	return lone, disk
}

func TestInputIsNotSecureWhileAnOlderEntryHasOneDisk(t *testing.T) {
	story(t, func(f *farm) {
		secure := func() error {
			_, err := f.machines["a"].Keeper.Secure(f.t.Context(), "a", edgetest.Live("a").Boot, []int{1}, true)
			return err
		}
		lone, disk := keptSingly(f)
		f.start("b", disk)
		f.send("a", 1)
		time.Sleep(2 * time.Second)
		if f.want(lone, 0, "a"); secure() == nil {
			t.Error("a later entry's second disk has done for both")
		}
		f.audit(edges...)
		time.Sleep(10 * time.Second)
		if err := secure(); err != nil {
			t.Errorf("after the census: %v", err)
		}
	})
}

func TestAReadKnowsWhatWentWithTheOnlyEdgeThatRan(t *testing.T) {
	story(t, func(f *farm) {
		lone, disk := keptSingly(f)
		want := func(when string, reason records.Reason) {
			time.Sleep(2 * time.Second)
			query := lone.query()
			query.Span.To += sample.Second
			missing := f.machines["c"].Keeper.Gather(f.t.Context(), query).Explain(slices.Collect(lone.Kinds.All())[0])
			if len(missing) == 0 || missing[0].Reason != reason || !missing[0].Span.Has(lone.Span.To+sample.Second) {
				t.Errorf("%s, it lacks %+v, want %s", when, missing, reason)
			}
		}
		f.powerOff("a")
		f.start("b", disk)
		want("while it is away", records.EdgesAway)
		f.start("a", vfs.NewCrashableMem())
		f.machines["a"].ReadFrom(f.Read)
		for range 15 {
			f.audit(edges...)
			time.Sleep(time.Second)
		}
		want("after a census with its new disk", records.CopiesLost)
	})
}
