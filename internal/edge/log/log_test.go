package log

import (
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/testbed/memdisk"
)

func hull(entries []Entry) sample.Span { return entries[0].Span.Hull(entries[len(entries)-1].Span) }

func TestSyncsOnTheBeatOrWhenHurried(t *testing.T) {
	inBubble(t, unlimited, unlimited, func(r *rig) {
		time.Sleep(10 * time.Millisecond)
		stamp := r.put(r.entry(Batch, 0, 1, allKinds, always))
		synctest.Wait()
		if r.Synced() >= stamp {
			t.Fatal("synced before the beat")
		}
		time.Sleep(beat)
		if r.Synced() != stamp {
			t.Fatal("not synced on the beat")
		}
		stamp = r.put(r.entry(Batch, 0, 1, allKinds, always))
		r.Hurry()
		synctest.Wait()
		if r.Synced() != stamp {
			t.Fatal("not synced when hurried")
		}
	})
}

func TestTornTail(t *testing.T) {
	for seed := range uint64(20) {
		inBubble(t, unlimited, unlimited, func(r *rig) {
			entries := r.stream(5)
			time.Sleep(2 * beat)
			r.disk.Slow(time.Minute)
			for range 100 {
				r.put(r.entry(Batch, 0, 1, allKinds, always))
			}
			time.Sleep(beat)
			r.cutPower(rand.New(rand.NewPCG(seed, 0)))
			r.wantWhole(entries)
			if lost := r.readAll().Lost; lost != nil {
				t.Fatalf("what was never synced is said to be lost: %v", lost)
			}
		})
	}
}

// Whichever byte is damaged, little goes, no wrong sample is read, and the loss is told.
func TestDamage(t *testing.T) {
	for suffix, seconds := range map[string]int{".block": 10, ".index": 28, ".tail": 8} {
		for fraction := 0.0; fraction < 0.8; fraction += 0.017 {
			inBubble(t, 0, unlimited, func(r *rig) {
				entries := r.stream(seconds)
				time.Sleep(2 * beat)
				if suffix == ".block" {
					r.siftAndKeepAll()
				}
				r.stop()
				if err := r.disk.Flip(r.files(suffix)[0], fraction); err != nil {
					t.Fatal(err)
				}
				r.start(r.disk)
				if suffix == ".index" && r.readAll().Lost == nil { // It has been made again.
					r.wantWhole(entries)
				} else {
					r.wantDamageTold(entries)
				}
				if !slices.Contains(r.Usage().Problems, records.DiskFailed) {
					t.Fatal("health doesn't say so")
				}
				r.Pin(map[sample.Group]sample.Spans{{Turbine: 1, Kind: 1}: {always}})
				time.Sleep(2 * recent)
				r.cutPower(nil)
				found := r.readAll()
				for _, e := range entries {
					if !has(found.Entries, e, 1) && !lostSpans(found, 1, records.DiskFailed).Covers(e.Span) {
						t.Fatalf("%s at %.3f: sifting forgot the damage", suffix, fraction)
					}
				}
			})
		}
	}
}

func (r *rig) siftAndKeepAll() {
	pins := map[sample.Group]sample.Spans{}
	for kind := range allKinds.All() {
		pins[sample.Group{Turbine: 1, Kind: kind}] = sample.Spans{always}
	}
	r.Pin(pins)
	time.Sleep(2 * recent)
}

// Once a tail has an index, its frames' heads are not needed.
func TestDamageToAnIndexedTailCostsOneEntryAtMost(t *testing.T) {
	losses := 0
	for fraction := 0.0; fraction < 1; fraction += 0.017 {
		inBubble(t, 0, unlimited, func(r *rig) {
			entries := r.stream(28)
			r.stop()
			if err := r.disk.Flip(r.files(".tail")[0], fraction); err != nil {
				t.Fatal(err)
			}
			r.start(r.disk)
			found := r.readAll()
			if found.Lost == nil {
				r.wantWhole(entries)
				return
			}
			losses++
			r.wantDamageTold(entries)
			r.siftAndKeepAll()
			r.cutPower(nil)
			r.wantDamageTold(entries)
			if lost := lostSpans(r.readAll(), 1); lost.Len() > sample.Second {
				t.Fatalf("at %.3f, it has lost %v", fraction, lost)
			}
		})
	}
	if losses == 0 {
		t.Error("no data was damaged")
	}
}

func (r *rig) wantDamageTold(entries []Entry) {
	found := r.readAll()
	missing := 0
	for _, e := range entries {
		for kind := range e.Kinds.All() {
			if has(found.Entries, e, kind) {
				continue
			}
			missing++
			wrong := slices.ContainsFunc(found.Entries, func(got Entry) bool { return got.ID == e.ID && got.Kinds.Has(kind) })
			if wrong || !lostSpans(found, kind, records.DiskFailed).Covers(e.Span) {
				r.t.Fatalf("kind %d of entry %d is wrong, or missing with no reason: %v", kind, e.ID.Number, found.Lost)
			}
		}
	}
	if missing == 0 || missing > 12*4 {
		r.t.Fatalf("%d kinds of entries are missing", missing)
	}
}

func TestBudgetAndPins(t *testing.T) {
	inBubble(t, 0, unlimited, func(r *rig) {
		entries := r.stream(100)
		r.wantWhole(entries) // Nothing goes before the pins are known.
		pin := hull(entries[10:20])
		r.Pin(map[sample.Group]sample.Spans{{Turbine: 1, Kind: 2}: {pin}})
		time.Sleep(2 * time.Second)
		r.cutPower(nil)
		r.wantWhole(entries[62:])
		found := r.readAll()
		for i, e := range entries[:45] {
			if pinned := i >= 10 && i < 20; has(found.Entries, e, 2) != pinned || has(found.Entries, e, 1) {
				t.Fatalf("entry %d is wrongly kept or dropped", i)
			}
		}
		want := sample.Spans{hull(entries[:45])}.Minus(sample.Spans{pin})
		if lost := lostSpans(found, 2, records.HoldFull).Clip(hull(entries[:45])); !slices.Equal(lost, want) {
			t.Fatalf("lost %v, want %v", lost, want)
		}

		last := r.Last()
		r.Pin(nil)
		time.Sleep(2 * time.Minute)
		r.cutPower(nil)
		if u := r.Usage(); u.Kept+u.Pinned+u.Memory != 0 || len(r.files(".block"))+len(r.files(".tail"))+len(r.files(".index")) != 0 || r.Last() != last {
			t.Fatalf("after the pin has gone: %+v, last %d", u, r.Last())
		}
	})
}

func TestPinBudget(t *testing.T) {
	inBubble(t, 0, 2000, func(r *rig) {
		r.Pin(map[sample.Group]sample.Spans{{Turbine: 1, Kind: 2}: {always}})
		entries := r.stream(600)
		found, u := r.readAll(), r.Usage()
		if !has(found.Entries, entries[0], 2) || !lostSpans(found, 2, records.OutboxFull).Covers(hull(entries[400:500])) {
			t.Fatalf("the first should stay, and later ones go: %v", found.Lost)
		}
		if u.Pinned > 4000 || !slices.Contains(u.Problems, records.OutboxFull) {
			t.Fatalf("%+v", u)
		}
	})
}

func TestAFullOutboxMakesRoomForWhatMattersMore(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		inBubble(t, 0, 6000, func(r *rig) {
			byHand := map[sample.Group]sample.Spans{{Turbine: 1, Kind: 2}: {always}}
			r.Pin(nil, byHand)
			r.stream(600)
			if restarts {
				r.cutPower(nil)
			}
			cause := sample.Span{From: sample.Now(), To: sample.Now() + 30*sample.Second}
			r.Pin(map[sample.Group]sample.Spans{{Turbine: 1, Kind: 1}: {cause}}, byHand)
			entries := r.stream(200)
			found := r.readAll()
			for _, e := range entries[:30] {
				if !has(found.Entries, e, 1) {
					t.Fatalf("a cause has gone: %v", found.Lost)
				}
			}
			if u := r.Usage(); u.Pinned > 7000 {
				t.Fatalf("%+v", u)
			}
		})
	}
}

func TestLastValuesOutlastTheBudget(t *testing.T) {
	inBubble(t, 0, 0, func(r *rig) {
		r.Pin(nil)
		add := func(flags Flags, age sample.Time) Entry {
			at := sample.Now() - age
			e := r.entry(Field, flags, 1, allKinds, sample.Span{From: at - 1, To: at})
			r.put(e)
			time.Sleep(time.Minute)
			return e
		}
		replaced, carry, late, change := add(Changes, 0), add(Carry, 0), add(Changes, sample.Hour), add(Changes, 0)
		time.Sleep(time.Hour)
		r.cutPower(nil)
		found := r.Read(Query{Turbine: 1, Kinds: allKinds, Span: sample.Span{From: sample.Now() - sample.Second, To: sample.Now()}})
		if !has(found.Entries, carry, 1) || !has(found.Entries, late, 1) || !has(found.Entries, change, 1) || found.Lost != nil {
			t.Fatalf("%+v", found)
		}
		inForce := sample.Spans{replaced.Span.Hull(carry.Span)}
		if lost := lostSpans(r.readAll(), 1); !slices.Equal(lost, inForce) {
			t.Fatalf("lost %v, want %v", lost, inForce)
		}
		if n := len(r.files(".block")); n != 1 {
			t.Fatalf("%d remnants were not joined", n)
		}
	})
}

func TestFailingAndFullDisk(t *testing.T) {
	faults := map[error]func(*memdisk.Disk, bool){
		syscall.EIO: (*memdisk.Disk).Break,
		syscall.ENOSPC: func(d *memdisk.Disk, full bool) {
			d.SetFree(map[bool]int64{true: 0, false: memdisk.Capacity}[full])
		},
	}
	for want, fault := range faults {
		inBubble(t, unlimited, unlimited, func(r *rig) {
			r.Pin(nil)
			entries := r.stream(5)
			time.Sleep(2 * beat)
			fault(r.disk, true)
			entries = append(entries, r.stream(1)...)
			time.Sleep(time.Minute)
			entries = append(entries, r.stream(1)...) // Rules can read these, though none is acknowledged.
			r.wantWhole(entries)
			if !r.Stalled() || r.Synced() == r.Last() || r.Usage().Problems == nil {
				t.Fatalf("after %v, the log should be stalled", want)
			}
			fault(r.disk, false)
			time.Sleep(time.Second)
			if r.Stalled() || r.Synced() != r.Last() {
				t.Fatal("it has not recovered")
			}
			r.cutPower(nil)
			r.wantWhole(entries)
		})
	}
}

func TestLowSpaceDropsTheOldest(t *testing.T) {
	inBubble(t, 1<<20, unlimited, func(r *rig) {
		r.Pin(map[sample.Group]sample.Spans{{Turbine: 1, Kind: 2}: {always}})
		entries := r.stream(120)
		r.disk.SetFree(lowSpace - 1)
		entries = append(entries, r.stream(2)...)
		if found := r.readAll(); has(found.Entries, entries[0], 1) || !has(found.Entries, entries[0], 2) {
			t.Fatal("with little space, only what is pinned should stay")
		}
		r.disk.SetFree(noSpace - 1)
		entries = append(entries, r.stream(2)...)
		if !lostSpans(r.readAll(), 2, records.OutboxFull).Covers(entries[0].Span) {
			t.Fatal("with no space, what is pinned should go too")
		}
		r.wantWhole(entries[len(entries)-40:])
	})
}

func TestSlowDisk(t *testing.T) {
	inBubble(t, unlimited, unlimited, func(r *rig) {
		r.disk.Slow(time.Minute)
		entries := r.stream(5)
		r.wantWhole(entries)
		if !r.Stalled() {
			t.Fatal("not stalled")
		}
		large := r.entry(Field, 0, 2, allKinds, always)
		large.Data = AppendSection(nil, 0, make([]byte, 1<<20))
		for range maxUnsynced >> 20 {
			r.put(large)
		}
		if _, err := r.Append(large); !errors.Is(err, ErrBehind) {
			t.Fatalf("got %v", err)
		}
		r.disk.Slow(0)
		time.Sleep(3 * stall)
		if r.Stalled() || r.Synced() != r.Last() {
			t.Fatal("it has not caught up")
		}
	})
}

func TestOldAndEmptyDisk(t *testing.T) {
	inBubble(t, unlimited, unlimited, func(r *rig) {
		born, entries := r.Born(), r.stream(3)
		time.Sleep(2 * beat)
		old := r.disk.Crash(nil)
		r.stream(3)
		for _, disk := range []*memdisk.Disk{old, memdisk.New()} {
			last := r.Last()
			r.stop()
			time.Sleep(time.Second)
			r.start(disk)
			if disk == old {
				r.wantWhole(entries)
			}
			if (r.Born() == born) != (disk == old) || r.put(entries[0]) <= last {
				t.Fatalf("born %d, was %d; stamp %d, was %d", r.Born(), born, r.Last(), last)
			}
		}
	})
}

func TestWhatAReadCosts(t *testing.T) {
	inBubble(t, 0, unlimited, func(r *rig) {
		var reads atomic.Int64
		r.stop()
		r.disk.FS = errorfs.Wrap(r.disk.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt {
				reads.Add(1)
			}
			return nil
		}))
		r.start(r.disk)
		entries := r.stream(200)
		synctest.Wait()
		r.Read(Query{Turbine: 1, Kinds: allKinds, Span: hull(entries[160:])})
		if reads.Load() != 0 {
			t.Fatal("the last 40 s came from disk")
		}
		r.Read(Query{Turbine: 1, Kinds: sample.KindsOf(2), Span: always})
		if n := reads.Load(); n == 0 || n > 2*int64(len(r.files(".index"))) {
			t.Fatalf("%d reads for one kind, which needs a table and one stretch of each tail", n)
		}
	})
}

func TestACrashJustBeforeAnUpgradeIsNoCleanStop(t *testing.T) {
	inBubble(t, 0, 0, func(r *rig) {
		r.stop()
		if err := r.saveAbout(about{Version: 2, Born: 1, Last: 1}); err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Second)
		l, err := Open(r.opts)
		if err != nil {
			t.Fatal(err)
		}
		defer l.Close()
		if l.about.Version != version || len(l.about.Crashes) != 1 {
			t.Fatalf("it has version %d, and the crashes %v", l.about.Version, l.about.Crashes)
		}
	})
}

func TestLaterVersionIsRefused(t *testing.T) {
	inBubble(t, 0, 0, func(r *rig) {
		r.stop()
		if err := r.saveAbout(about{Version: version + 1}); err != nil {
			t.Fatal(err)
		}
		if _, err := Open(r.opts); err == nil {
			t.Fatal("it opened")
		}
	})
}
