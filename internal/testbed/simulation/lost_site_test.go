package simulation

import (
	"context"
	"net"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/net/trust"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/memdisk"
)

// Stories in which every machine of headquarters is destroyed, and it goes on from a backup.

// loseSite takes a backup, later cuts every machine's power, and then starts them with only that.
func (r *run) loseSite(backedUp, lost, restored sample.Time) {
	disk := r.emptyDisk()
	r.at(backedUp, func() {
		host := r.net.Host("backup:1", trust.Identity{Role: trust.HQ})
		defer host.Close()
		dial := func(ctx context.Context, addr string) (net.Conn, error) { return host.Dial(ctx, addr, archive.Service) }
		must.Get(archive.Backup(r.ctx, dial, []string{r.groups[0].machines[0].addr()}, disk, "/backup"))
		must.Get(archive.Restore(r.ctx, disk, "/backup", dataDir+"/archive"))
	})
	r.putBack(lost, restored, func() *memdisk.Disk { return disk })
}

// putBack starts the first machine of headquarters on an earlier disk, and the others on empty ones.
// What had been acknowledged until then may cross again, and revisions count from that disk's.
func (r *run) putBack(lost, restored sample.Time, disk func() *memdisk.Disk) {
	r.add(fault{kind: blackout, at: lost, length: restored - lost})
	r.at(restored-milli, func() {
		for _, m := range r.groups[0].machines {
			m.disk = r.emptyDisk()
		}
		r.groups[0].machines[0].disk = disk()
		r.traffic.mu.Lock()
		clear(r.traffic.saved)
		r.traffic.mu.Unlock()
		r.feeds.mu.Lock()
		defer r.feeds.mu.Unlock()
		for _, h := range r.feeds.inOrder {
			h.revision = 0
		}
	})
}

func TestFarmsSendAgainAllThatABackupLacks(t *testing.T) {
	for name, faults := range map[string][]fault{
		"calmly":                      nil,
		"as their leaders die":        {{kind: kill, at: 153 * second, length: 5 * second, farm: 1, machine: leader}, {kind: kill, at: 155 * second, length: 5 * second, farm: 2, machine: leader}},
		"as headquarters loses power": {{kind: blackout, at: 154 * second, length: 5 * second}},
		"over a slow link":            {{kind: linkFade, at: 145 * second, length: minute, farm: 1, value: 4e4}},
	} {
		t.Run(name, func(t *testing.T) {
			s := everyRule(55 * second) // These begin and end between the backup and the loss.
			s.hq, s.farms, s.rules = 3, 2, append(s.rules, otherFarms)
			s.trip(otherFarms, 2, 1, 60*second)
			for _, at := range []sample.Time{2, 30, 70, 100, 130} {
				s.trip(rawLimit, 2, 2, at*second)
			}
			s.add(faults...)
			play(t, s, func(r *run) { r.loseSite(40*second, 115*second, 150*second) }, allComplete)
		})
	}
}

// The backup has the first revision, which is complete for all that anybody knew.
func TestALateChangeOutlivesARestore(t *testing.T) {
	play(t, lateChangeAt15(), func(r *run) { r.loseSite(60*second, 110*second, 120*second) }, func(r *run) {
		if allComplete(r); r.alerts[0].Revision < 2 {
			r.Errorf("%s has only its first revision", r.describe(r.alerts[0]))
		}
	})
}

func TestFarmsSendAgainAllThatADiskImageLacks(t *testing.T) {
	play(t, everyRule(15*second), func(r *run) {
		r.putBack(70*second, 75*second, func() *memdisk.Disk { return r.groups[0].machines[0].oldDisk })
	}, allComplete)
}

func TestASnapshotByHandOutlivesARestore(t *testing.T) {
	play(t, small(), func(r *run) {
		var asked api.Alert
		r.loseSite(5*second, 60*second, 70*second)
		r.at(10*second, func() { asked = r.ask(0, api.SnapshotRequest{Turbines: []int{2}}) })
		r.at(100*second, func() { r.wantByHand(asked, sensorsEach) })
	}, nil)
}

func TestARestoredRecordSaysWhatTheFarmHasDropped(t *testing.T) {
	s := small(rawLimit)
	s.holdMB = new(int64(0))
	s.trip(rawLimit, 1, 1, 10*second)
	playUnchecked(t, s, func(r *run) { r.loseSite(5*second, 60*second, 150*second) }, func(r *run) {
		for _, g := range r.groups {
			if alerts := r.list(g); len(alerts) != 1 || alerts[0].State != api.Partial {
				r.Fatalf("group %d has %+v", g.farm, alerts)
			}
		}
		for _, m := range r.picture(r.list(r.groups[0])[0]).Missing {
			if m.Reason != "hold_full" {
				r.Errorf("it lacks %+v", m)
			}
		}
	})
}
