package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/base/settings"
	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/net/trust"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/memdisk"
	"github.com/windsnap/windsnap/internal/testbed/memnet"
	"github.com/windsnap/windsnap/internal/testbed/peers"
)

type object struct {
	data []byte
	at   time.Time
}

// memory is a Store.
type memory struct {
	sync.Mutex
	objects map[string]object
	failure error // Of every Put.
}

func (m *memory) List(_ context.Context, folder string) (map[string]Listed, error) {
	m.Lock()
	defer m.Unlock()
	list := map[string]Listed{}
	for name, o := range m.objects {
		if name, ok := strings.CutPrefix(name, folder); ok {
			list[name] = Listed{o.at, int64(len(o.data))}
		}
	}
	return list, nil
}

func (m *memory) Get(_ context.Context, name string) ([]byte, error) {
	m.Lock()
	defer m.Unlock()
	if o, ok := m.objects[name]; ok {
		return o.data, nil
	}
	return nil, fs.ErrNotExist
}

func (m *memory) Put(_ context.Context, name string, data []byte) error {
	m.Lock()
	defer m.Unlock()
	if m.failure == nil {
		m.objects[name] = object{data, time.Now()}
	}
	return m.failure
}

func (m *memory) Delete(_ context.Context, name string) error {
	m.Lock()
	defer m.Unlock()
	delete(m.objects, name)
	return nil
}

func (m *memory) fail(err error) {
	m.Lock()
	defer m.Unlock()
	m.failure = err
}

type rig struct {
	*testing.T
	bucket    *Bucket
	authority *trust.Authority
	machines  []*Schedule
	world     *memnet.World
}

func newRig(t *testing.T, machines int, bucket *Bucket) *rig {
	r, addrs := &rig{T: t, bucket: bucket, authority: must.Get(trust.NewAuthority()), world: memnet.New(1)}, map[string]string{}
	for i := range machines {
		addrs[fmt.Sprint("hq", i)] = fmt.Sprintf("10.0.0.%d:1", i)
	}
	for name, addr := range addrs {
		log := slog.New(slog.DiscardHandler)
		a := must.Get(archive.Open(archive.Config{Name: name, Peers: addrs, Dir: "/archive", FS: memdisk.New(), Net: r.world.Host(addr, trust.Identity{Role: trust.HQ, Name: name}), Log: log}))
		t.Cleanup(func() { a.Close() })
		r.machines = append(r.machines, &Schedule{Machine: name, Archive: a, Trends: trendsOn(memdisk.New()), HasTrends: a.Ready, Now: sample.Now, Log: log, Open: func() (*Bucket, *trust.Authority, error) { return bucket, r.authority, nil }})
	}
	for !r.machines[0].Archive.Ready() {
		time.Sleep(50 * time.Millisecond)
	}
	return r
}

func inMemory(t *testing.T, machines int, test func(*rig, *memory)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		store := &memory{objects: map[string]object{}}
		test(newRig(t, machines, &Bucket{Store: store, Passphrase: "a long and secret passphrase", Every: time.Minute}), store)
	})
}

func (r *rig) set(value string) {
	must.Get(r.machines[0].Archive.Write(r.Context(), &archive.Batch{Set: []archive.Pair{{Key: []byte("key"), Value: []byte(value)}}}))
}

func (r *rig) save(value string) time.Time {
	r.set(value)
	return must.Get(r.bucket.Save(r.Context(), r.machines[0].Archive, r.machines[0].Trends, r.authority))
}

// restores wants a backup to have a value, or the restore to fail with those words.
func (r *rig) restores(before time.Time, want string) {
	r.Helper()
	disk, got := memdisk.New(), ""
	restored, err := r.bucket.Restore(r.Context(), disk, before, "/archive")
	if err != nil {
		got = err.Error()
	} else if restored.Authority.Certificate().Equal(r.authority.Certificate()) {
		must.Do(archive.ScanStopped(disk, "/archive", archive.Prefix([]byte("key")), func(_, value []byte) bool { got = string(value); return false }))
	}
	if !strings.Contains(got, want) {
		r.Errorf("want %q, got %q", want, got)
	}
}

func (r *rig) problems() (all string) {
	for _, m := range r.machines {
		all += strings.Join(m.Problems(), "\n")
	}
	return all
}

func TestMachinesTakeTurnsAndSayWhenBackupsFail(t *testing.T) {
	inMemory(t, 3, func(r *rig, store *memory) {
		var work sync.WaitGroup
		r.Cleanup(work.Wait)
		for _, m := range r.machines {
			work.Go(func() { m.Run(r.Context()) })
		}
		r.set("first")
		time.Sleep(150 * time.Second)
		if labels := must.Get(r.bucket.labels(r.Context())); len(labels) != 3 || r.problems() != "" {
			r.Errorf("the backups are %v, and health says %q", labels, r.problems())
		}
		store.fail(errors.New("no room"))
		r.set("second")
		time.Sleep(3 * time.Minute)
		if said := r.problems(); !strings.Contains(said, "no room") || !strings.Contains(said, "overdue") {
			r.Errorf("health says %q", said)
		}
		r.restores(time.Time{}, "first")
		store.fail(nil)
		if time.Sleep(70 * time.Second); r.problems() != "" {
			r.Errorf("health still says %q", r.problems())
		}
		r.restores(time.Time{}, "second")
	})
}

func TestOldBackupsGoAndTheRestStayWhole(t *testing.T) {
	inMemory(t, 1, func(r *rig, store *memory) {
		var times []time.Time
		for i := range keptLatest + 3 {
			times = append(times, r.save(fmt.Sprint("secret value ", i)))
			time.Sleep(time.Second)
		}
		must.Do(r.machines[0].Archive.Close())
		for _, want := range []int{keptLatest + 1, keptLatest} {
			r.restores(times[1], "value 0")
			time.Sleep(4 * day)
			if must.Do(r.bucket.Prune(r.Context(), r.authority, time.Now())); len(store.objects) != 2*want {
				r.Errorf("%d objects are left, for %d backups of one part", len(store.objects), want)
			}
			r.restores(times[4], "value 3")
		}
		r.restores(times[1], "the earliest backup is of")
		for name, o := range store.objects {
			if bytes.Contains(o.data, []byte("secret value")) || bytes.Contains(o.data, must.Get(r.authority.Key())) {
				r.Errorf("%s is in clear", name)
			}
			if strings.HasPrefix(name, "parts/") {
				o.data[20]++
			}
		}
		r.restores(time.Time{}, "damaged")
	})
}

func TestARealBucket(t *testing.T) {
	file := peers.S3(t)
	r := newRig(t, 1, must.Get(Open(file)))
	r.restores(time.Time{}, "there is no backup")
	for i := range keptLatest + 3 {
		r.save(fmt.Sprint("value ", i))
	}
	must.Do(r.bucket.Prune(t.Context(), r.authority, time.Now()))
	if labels := must.Get(r.bucket.labels(t.Context())); len(labels) > keptLatest+2 { // It may be midnight.
		t.Errorf("%d backups are left", len(labels))
	}
	r.restores(time.Time{}, "value 8")
	if _, err := r.bucket.Store.Get(t.Context(), "absent"); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("an object that is absent: %v", err)
	}
	if _, err := r.bucket.Save(t.Context(), r.machines[0].Archive, r.machines[0].Trends, must.Get(trust.NewAuthority())); err == nil {
		t.Error("another fleet backed up into the same folder")
	}
	r.bucket.Passphrase += "x"
	r.restores(time.Time{}, "another passphrase")

	set := must.Get(settings.LoadBucket(file))
	set.SecretKey += "x"
	r.bucket.Store = must.Get(newS3(set))
	r.restores(time.Time{}, "signature")
}

func TestNoErrorQuotesTheBucketsFile(t *testing.T) {
	const url, keys = "url = 'http://127.0.0.1:0/fleet'\n", "access_key = 'a'\nsecret_key = 'hush'\npassphrase = 'hush hush hush hush hush'\n"
	for text, want := range map[string]string{
		keys: "url must", url: "nowhere else", url + keys + "hush = 1": "must be TOML", url + "secret_key = 12hush": "must be TOML",
		"url = 'http://a:hush@127.0.0.1:0/fleet'\n" + keys: "url must", "url = 'http://127.0.0.1:0'\n" + keys: "url must",
		url + keys + "every_minutes = nan": "every_minutes", url + "access_key = 'a'\nsecret_key = 'b'\npassphrase = 'hush'": "at least",
	} {
		file := filepath.Join(t.TempDir(), "backup.toml")
		must.Do(os.WriteFile(file, []byte(text), 0o600))
		if _, err := Open(file); err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "hush") {
			t.Errorf("%s\n%v", text, err)
		}
	}
}
