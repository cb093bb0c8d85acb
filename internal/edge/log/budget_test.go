package log

import (
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/testbed/memdisk"
)

// trickle appends a batch each minute.
func (r *rig) trickle(minutes int) (entries []Entry) {
	for range minutes {
		time.Sleep(59 * time.Second)
		entries = append(entries, r.stream(1)...)
	}
	return entries
}

func withGrowingBudget(t *testing.T, test func(r *rig)) {
	inBubble(t, 6<<10, unlimited, func(r *rig) {
		r.stop()
		r.grows = true
		r.start(r.disk)
		r.Pin(nil)
		test(r)
	})
}

func TestAGrowingBudgetKeepsAnHourAndLittleMore(t *testing.T) {
	withGrowingBudget(t, func(r *rig) {
		entries := r.trickle(80)
		found := r.readAll()
		for i, e := range entries {
			if kept := has(found.Entries, e, 0); i < 14 && kept || i >= 20 && !kept {
				r.t.Errorf("of minute %d, kept is %v", i, kept)
			}
		}
		if u := r.Usage(); u.Room < u.Hour || len(u.Problems) > 0 {
			r.t.Errorf("its usage is %+v", u)
		}
	})
}

func TestADiskTooSmallForAnHourShowsBeforeAnythingIsDropped(t *testing.T) {
	withGrowingBudget(t, func(r *rig) {
		r.disk.SetFree(memdisk.Capacity / spareShare / 2)
		r.trickle(12)
		if u := r.Usage(); u.Dropped || u.Room >= u.Hour || u.Budget != r.budget {
			r.t.Errorf("after 12 minutes, its usage is %+v", u)
		}
		r.trickle(30)
		if u := r.Usage(); !u.Dropped || u.Room >= u.Hour {
			r.t.Errorf("after 42 minutes, its usage is %+v", u)
		}
	})
}

func TestTheBudgetCountsWhatTheFilesTake(t *testing.T) {
	inBubble(t, 0, unlimited, func(r *rig) {
		r.stream(35)
		for range 2 {
			time.Sleep(2 * segmentAge)
			var size int64
			for _, path := range append(r.files(".tail"), r.files(".index")...) {
				size += must.Get(r.disk.Stat(path)).Size()
			}
			if kept := r.Usage().Kept; kept != size {
				r.t.Errorf("it counts %d bytes of %d", kept, size)
			}
			r.cutPower(nil)
		}
	})
}

func TestAGrowingBudgetTakesHalfOfWhatIsLeftAndGivesItBack(t *testing.T) {
	const outbox = memdisk.Capacity / 4
	inBubble(t, 6<<10, outbox, func(r *rig) {
		r.stop()
		r.grows = true
		r.start(r.disk)
		r.Pin(nil)
		entries := r.trickle(80)
		if u := r.Usage(); u.Dropped || (u.Budget-(memdisk.Capacity-outbox)/2)/1e6 != 0 {
			r.t.Errorf("on an empty disk, its usage is %+v", u)
		}
		r.disk.SetFree(outbox / 2)
		r.trickle(2)
		if found := r.readAll(); has(found.Entries, entries[10], 0) || !has(found.Entries, entries[30], 0) {
			r.t.Errorf("once others have filled the disk it should keep an hour, and its usage is %+v", r.Usage())
		}
	})
}
