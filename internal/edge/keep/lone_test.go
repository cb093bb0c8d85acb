package keep_test

import (
	"context"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/edge/edgetest"
	"github.com/windsnap/windsnap/internal/sample"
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
