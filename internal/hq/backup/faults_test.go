package backup

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/hq/index"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/memdisk"
	"github.com/windsnap/windsnap/internal/trend"
)

// misread is a Store whose answers pass through a function.
type misread struct {
	Store
	answer func(name string, data []byte) ([]byte, error)
}

func (m misread) Get(ctx context.Context, name string) ([]byte, error) {
	data, err := m.Store.Get(ctx, name)
	if err != nil {
		return nil, err
	}
	return m.answer(name, data)
}

func (r *rig) trySave() error {
	time.Sleep(time.Second)
	_, err := r.bucket.Save(r.Context(), r.machines[0].Archive, r.machines[0].Trends, r.authority)
	return err
}

// addTrends returns the name of their part's object.
func (r *rig) addTrends() string {
	trends := r.machines[0].Trends
	must.Do(trends.Put(r.Context(), 7, trend.Chunks([]trend.Row{{Period: 1, Version: 1, Stats: []trend.Stat{{Count: 1}}}, {Period: 2, Version: 1, Stats: []trend.Stat{{Count: 2}}}})))
	s := r.bucket.safeOf(fleetOf(r.authority))
	return s.partsFolder() + s.fileOf(nameOf(must.Get(trends.Parts(r.Context()))[0]))
}

func (r *rig) restoresTrends(disk *memdisk.Disk) {
	r.Helper()
	_, err := r.bucket.Restore(r.Context(), disk, time.Time{}, "/archive")
	if cells := must.Get(trendsOn(disk).Cells(r.Context(), 7, 0)); err != nil || len(cells) != 2 {
		r.Errorf("the restore has %d rows of 2: %v", len(cells), err)
	}
}

func TestABackupCountsOnceItHasBeenReadBack(t *testing.T) {
	inMemory(t, 1, func(r *rig, store *memory) {
		r.save("first")
		for _, spoilt := range []string{"parts/", backupsFolder} {
			r.set("second")
			r.bucket.Store = misread{store, func(name string, data []byte) ([]byte, error) {
				if strings.HasPrefix(name, spoilt) {
					return data[1:], nil
				}
				return data, nil
			}}
			if r.trySave() == nil {
				r.Errorf("a backup counts whose %s can't be read", spoilt)
			}
			r.bucket.Store = store
			r.restores(time.Time{}, "first")
		}
	})
}

// lagging is a Store whose lists lack what is newer than some age.
type lagging struct {
	Store
	lag time.Duration
}

func (l lagging) List(ctx context.Context, folder string) (map[string]Listed, error) {
	list, err := l.Store.List(ctx, folder)
	maps.DeleteFunc(list, func(_ string, object Listed) bool { return time.Since(object.Stored) < l.lag })
	return list, err
}

func TestABackupCountsOnceARestoreWouldFindIt(t *testing.T) {
	inMemory(t, 1, func(r *rig, store *memory) {
		for _, step := range []struct {
			lists  string
			lag    time.Duration
			counts bool
		}{{"nothing", day, false}, {"it a little later", 2 * time.Second, true}, {"only the earlier ones", time.Minute, false}} {
			time.Sleep(time.Hour)
			r.set(step.lists)
			r.bucket.Store = lagging{store, step.lag}
			if err := r.trySave(); (err == nil) != step.counts {
				r.Errorf("with a bucket that lists %s, a backup gives %v", step.lists, err)
			} else if step.counts {
				r.restores(time.Time{}, step.lists)
			}
		}
	})
}

func TestNoPartIsDeletedUnlessEveryKeptBackupWasRead(t *testing.T) {
	inMemory(t, 1, func(r *rig, store *memory) {
		r.save("first")
		time.Sleep(time.Second)
		second, first := r.save("second"), must.Get(r.bucket.labels(r.Context()))[0]
		r.bucket.Store = misread{store, func(name string, data []byte) ([]byte, error) {
			if name == first.name() {
				return nil, fs.ErrNotExist
			}
			return data, nil
		}}
		if err := r.bucket.Prune(r.Context(), r.authority, time.Now().Add(2*day)); !errors.Is(err, errUnreadable) {
			r.Errorf("pruning says %v", err)
		}
		r.bucket.Store = store
		r.restores(second.Add(-time.Millisecond), "first")
	})
}

func TestAPartThatTheBucketHasCutShortIsSentAgain(t *testing.T) {
	inMemory(t, 1, func(r *rig, store *memory) {
		part := r.addTrends()
		r.save("same")
		must.Do(store.Put(r.Context(), part, store.objects[part].data[:40]))
		must.Do(r.trySave())
		r.restoresTrends(memdisk.New())
	})
}

func TestTrendsThatWereDamagedOnceSpoilNoLaterBackup(t *testing.T) {
	inMemory(t, 1, func(r *rig, _ *memory) {
		disk := memdisk.New()
		r.machines[0].Trends = trendsOn(disk)
		r.set("same")
		r.addTrends()
		must.Do(disk.Flip("/trends/7/1970-01-01.rows0", 0.1))
		if r.trySave() == nil {
			r.Error("a backup of damaged trends counts as good")
		}
		r.addTrends()
		must.Do(r.trySave())
		r.restoresTrends(memdisk.New())
	})
}

func TestARestoreIsNotFinishedBeforeItsTrendsAre(t *testing.T) {
	inMemory(t, 1, func(r *rig, store *memory) {
		part, disk := r.addTrends(), memdisk.New()
		r.save("same")
		r.bucket.Store = misread{store, func(name string, data []byte) ([]byte, error) {
			if name == part {
				return nil, context.Canceled
			}
			return data, nil
		}}
		if _, err := r.bucket.Restore(r.Context(), disk, time.Time{}, "/archive"); err == nil || must.Get(archive.Restored(disk, "/archive")) {
			r.Errorf("the restore passes for finished: %v", err)
		}
		r.bucket.Store = store
		r.restoresTrends(disk.Crash(nil))
	})
}

func TestTheBucketBelongsToTheSiteThatTheFarmsGoTo(t *testing.T) {
	old, restored := site{Incarnation: 1, Heard: 10}, site{Incarnation: 2, Heard: 10, Floor: 5, HasPast: true}
	heardAt := func(s site, at sample.Time) site { s.Heard = at; return s }
	for name, c := range map[string]struct {
		next    site
		earlier []site
		may     bool
	}{
		"an upgraded site":               {site{Incarnation: 1, hasBackedUp: true}, []site{{}}, true},
		"an empty site, after 0.4.0":     {old, []site{{}}, false},
		"a restored site":                {restored, []site{{}, old}, true},
		"after a site with a fast clock": {restored, []site{heardAt(old, sample.Now()+24*sample.Hour)}, true},
		"the old site":                   {heardAt(old, 11), []site{old, heardAt(restored, 20), old}, false},
		"the old site, with no farms":    {old, []site{old, restored}, false},
		"the working site, after a test": {heardAt(old, 11), []site{old, restored}, true},
		"a test, after the working site": {restored, []site{restored, heardAt(old, 11)}, false},
	} {
		if err := c.next.mayFollow(c.earlier); (err == nil) != c.may {
			t.Errorf("%s: %v", name, err)
		}
	}
	inMemory(t, 1, func(r *rig, _ *memory) {
		r.save("saved")
		empty := newRig(r.T, 1, r.bucket)
		empty.authority = r.authority
		var b archive.Batch
		index.Set(&b, index.Farms.Key(1), index.Farm{LastContact: sample.Now()})
		must.Get(empty.machines[0].Archive.Write(r.Context(), &b))
		if empty.trySave() == nil {
			r.Error("a headquarters that was begun empty has taken the bucket")
		}
		r.restores(time.Time{}, "saved")
	})
}
