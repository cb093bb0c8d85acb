package backup

import (
	"strings"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/net/trust"
	"github.com/windsnap/windsnap/internal/testbed/memdisk"
)

func TestADiskImageDoesNotBackUpOverLaterBackups(t *testing.T) {
	inMemory(t, 1, func(r *rig, _ *memory) {
		m := r.machines[0]
		startOn := func(disk *memdisk.Disk) {
			must.Do(m.Archive.Close())
			const addr = "10.0.0.0:1"
			m.Archive = must.Get(archive.Open(archive.Config{
				Name: m.Machine, Peers: map[string]string{m.Machine: addr}, Dir: "/archive", FS: disk, Net: r.world.Host(addr, trust.Identity{Role: trust.HQ, Name: m.Machine}), Log: m.Log,
			}))
			must.Do(m.Archive.Barrier(r.Context()))
		}
		defer func() { m.Archive.Close() }()
		disk := memdisk.New()
		startOn(disk)
		r.save("first")
		image := disk.Crash(nil)
		r.save("second")
		latest := disk.Crash(nil)

		startOn(image)
		for range 3 {
			if err := r.trySave(); err == nil || !strings.Contains(err.Error(), "disk image") {
				r.Errorf("from the image, a backup says %v", err)
			}
		}
		r.restores(time.Time{}, "second")

		startOn(latest)
		r.save("third")
		r.restores(time.Time{}, "third")
	})
}

func TestABackupThatOthersHaveOvertakenLeavesTheCountAlone(t *testing.T) {
	inMemory(t, 1, func(r *rig, _ *memory) {
		a := r.machines[0].Archive
		r.save("first")
		paused := must.Get(siteOf(a))
		r.save("second")
		r.save("third")
		if paused.countBackup(r.Context(), a) == nil {
			r.Error("it is counted")
		}
		if err := r.trySave(); err != nil {
			r.Errorf("the next backup says %v", err)
		}
	})
}
