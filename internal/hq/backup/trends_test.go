package backup

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/testbed/memdisk"
	"github.com/windsnap/windsnap/internal/trend"
	"github.com/windsnap/windsnap/internal/trend/store"
)

func trendsOn(disk *memdisk.Disk) *store.Store {
	return must.Get(store.Open(store.Options{FS: disk, Dir: store.DirIn("/"), Log: slog.Default()}))
}

func TestBackupsHoldTrendsAndCopyEachPartOnce(t *testing.T) {
	inMemory(t, 1, func(r *rig, bucket *memory) {
		trends := r.machines[0].Trends
		r.save("same")
		for _, p := range []trend.Period{1, 2, 40, 1000} {
			must.Do(trends.Put(r.Context(), 7, trend.Chunks([]trend.Row{{Period: p, Version: 1, Stats: []trend.Stat{{Count: 1}}}})))
			had := len(bucket.objects)
			time.Sleep(25 * time.Hour)
			if r.save("same"); len(bucket.objects) > had+3 { // The part, the index and the backup's own.
				r.Errorf("one more row took %d objects", len(bucket.objects)-had)
			}
		}
		must.Do(r.bucket.Prune(r.Context(), r.authority, time.Now()))
		disk := memdisk.New()
		must.Get(r.bucket.Restore(r.Context(), disk, time.Time{}, "/archive"))
		if got := trendsOn(disk).Days(7, 0); len(got) != 2 || !slices.Equal(got, trends.Days(7, 0)) {
			r.Errorf("the restore has the days %v", got)
		}
	})
}
