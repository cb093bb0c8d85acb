package hq_test

import (
	"archive/zip"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/windsnap/windsnap/internal/base/durable"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/testbed/memdisk"
	"github.com/windsnap/windsnap/internal/testbed/memnet"
	"github.com/windsnap/windsnap/internal/web/model"
)

// diskOfEarlierRelease has the archive of one of two machines that ran 0.2.0.
func diskOfEarlierRelease(name string) *memdisk.Disk {
	folders, disk := must.Get(zip.OpenReader("../testbed/simulation/testdata/releases/0.2.0.zip")), memdisk.New()
	defer folders.Close()
	for _, file := range folders.File {
		if rest, ok := strings.CutPrefix(file.Name, name+"/archive/"); ok {
			target := "/data/archive/" + rest
			must.Do(durable.MakeDir(disk, path.Dir(target)))
			must.Do(must.Get(durable.Replace(disk, target, must.Get(fs.ReadFile(folders, file.Name)))).Close())
		}
	}
	return disk
}

func TestAnUpgradedMachineIsReadyOnlyOnceTheOthersKnow(t *testing.T) {
	for write := range 12 {
		upgradeTogether(t, time.Duration(10+10*write)*time.Millisecond)
	}
}

// upgradeTogether starts both machines on disks whose writes take some time, and looks at each as it says that it is ready.
func upgradeTogether(t *testing.T, write time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		r := &rig{TB: t, world: memnet.New(1), peers: map[string]string{}}
		for i := 1; i <= 2; i++ {
			name := fmt.Sprint("hq-", i)
			r.machines, r.peers[name] = append(r.machines, &machine{name: name, disk: diskOfEarlierRelease(name)}), fmt.Sprintf("10.0.0.%d:7000", i)
		}
		defer func() { r.powerOff(r.live()...) }()
		time.Sleep(24 * time.Hour) // The folders were written in virtual time too.
		began := sample.Now()
		for _, m := range r.machines {
			m.disk.Slow(write)
			r.boot(m)
		}
		for saidReady := 0; saidReady < len(r.machines); time.Sleep(time.Millisecond) {
			saidReady = 0
			for i, m := range r.machines {
				if m.Ready() != nil {
					continue
				}
				// A machine's record has its release, and its start.
				if saidReady++; must.Get(m.Fleet(t.Context())).HQ[i].Since < began {
					t.Fatalf("%s is ready, and the archive has only what its earlier release said", m.name)
				}
			}
			if sample.Now() > began+sample.Minute {
				t.Fatal("they never became ready")
			}
		}
		r.check(r.any().SetPolicy(t.Context(), model.Policy{Version: r.any().Policy().Version + 1}))
	})
}

func TestAFarmThatIsTooOldIsRefusedWithNothingLost(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		f, scope := r.farm(1), r.alert(r.rule(oilRule), 1, 1, sample.Now())
		f.dial(r.any())
		f.pipe.up <- records.Pack(records.Up{Hello: &records.Hello{Release: records.OldestPeer - 1}})
		f.raise(scope)
		f.wait(5 * time.Minute)
		if slices.ContainsFunc(f.forget(), func(d *records.Down) bool { return d.Welcome != nil || d.Config != nil }) {
			r.Error("it was asked for its samples, or given rules")
		}
		if said := r.problems(); !strings.HasPrefix(said, "upgrade farm 1 now") {
			r.Errorf("health says %q", said)
		}
		if why := r.picture(r.any(), scope, 1).Missing[0].Detail; !strings.Contains(why, "until it is upgraded") {
			r.Errorf("the record says %q", why)
		}

		f.connect(r.any(), records.Hello{Release: records.OldestPeer})
		f.awaitDown("the configuration", isConfig)
		f.send(records.Up{Pieces: r.pieces(scope, 1, always)})
		f.awaitVerdict(scope, records.Complete, 2, time.Minute)
		if said := r.problems(); said != "" {
			r.Errorf("after its upgrade, health says %q", said)
		}
	})
}
