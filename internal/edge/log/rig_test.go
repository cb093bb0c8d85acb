package log

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/testbed/memdisk"
)

const (
	dir       = "/edge/log"
	unlimited = 1 << 40
)

var (
	allKinds = sample.KindsOf(0, 1, 2, 9)
	always   = sample.Span{To: sample.Forever}
)

// rig is a running log on a disk in memory, in a synctest bubble.
type rig struct {
	*Log
	t                 *testing.T
	disk              *memdisk.Disk
	budget, pinBudget int64
	grows             bool
	made              uint64
}

func inBubble(t *testing.T, budget, pinBudget int64, test func(r *rig)) {
	synctest.Test(t, func(t *testing.T) {
		r := &rig{t: t, budget: budget, pinBudget: pinBudget}
		r.start(memdisk.New())
		defer r.stop()
		test(r)
	})
}

func (r *rig) start(disk *memdisk.Disk) {
	l, err := Open(Options{FS: disk, Dir: dir, Budget: r.budget, Grows: r.grows, PinBudget: r.pinBudget})
	if err != nil {
		r.t.Fatal(err)
	}
	r.Log, r.disk = l, disk
	go l.Run(r.t.Context())
}

func (r *rig) stop() {
	r.disk.Slow(0)
	_ = r.Close() // The disk may be broken.
}

// cutPower starts the log again from what was synced and, with an rng, some of the rest.
func (r *rig) cutPower(rng *rand.Rand) {
	disk := r.disk.Crash(rng)
	r.stop()
	r.start(disk)
}

// entry makes one whose data differs from every other's.
func (r *rig) entry(form Form, flags Flags, turbine int, kinds sample.Kinds, span sample.Span) Entry {
	r.made++
	e := Entry{ID: ID{Taker: 1, Number: r.made}, Turbine: turbine, Form: form, Flags: flags, Arrived: sample.Now(), Span: span, Kinds: kinds}
	for kind := range kinds.All() {
		values := le.AppendUint64(nil, r.made<<16|uint64(kind))
		// A kind may have no section or several, and they may have any size.
		for i := range (r.made + uint64(kind)) % 3 {
			if form == Field {
				e.Data = AppendSection(e.Data, kind, values[i:])
				continue
			}
			run := sample.Run{Kind: kind, First: int(2 * i), Sensors: 2, Count: 1, Start: span.To, Values: values}
			e.Data = run.Append(e.Data)
		}
	}
	return e
}

func (r *rig) put(e Entry) Stamp {
	r.t.Helper()
	stamp, err := r.Append(e)
	if err != nil {
		r.t.Fatal(err)
	}
	return stamp
}

// stream appends a batch of turbine 1 every second, and returns them.
func (r *rig) stream(seconds int) (entries []Entry) {
	r.t.Helper()
	for range seconds {
		from := sample.Now()
		time.Sleep(time.Second)
		e := r.entry(Batch, 0, 1, allKinds, sample.Span{From: from, To: sample.Now()})
		r.put(e)
		entries = append(entries, e)
	}
	return entries
}

func (r *rig) files(suffix string) []string {
	paths, _ := r.disk.Files(dir)
	return slices.DeleteFunc(paths, func(path string) bool { return !strings.HasSuffix(path, suffix) })
}

// has reports whether some entries hold one kind of another, unchanged.
func has(entries []Entry, e Entry, kind sample.KindID) bool {
	only := sample.KindsOf(kind)
	return slices.ContainsFunc(entries, func(got Entry) bool {
		if got.ID != e.ID {
			return false
		}
		a, b := got.Only(only), e.Only(only)
		return bytes.Equal(a.Append(nil), b.Append(nil))
	})
}

// lostSpans returns what is said to be lost of a kind, for any of some reasons or else for all.
func lostSpans(found Found, kind sample.KindID, reasons ...records.Reason) (spans sample.Spans) {
	for _, loss := range found.Lost {
		if loss.Kinds.Has(kind) && (reasons == nil || slices.Contains(reasons, loss.Reason)) {
			spans = spans.Add(loss.Span)
		}
	}
	return spans
}

func (r *rig) readAll() Found { return r.Read(Query{Turbine: 1, Kinds: allKinds, Span: always}) }

func (r *rig) wantWhole(entries []Entry) {
	r.t.Helper()
	found := r.readAll()
	for _, e := range entries {
		for kind := range e.Kinds.All() {
			if !has(found.Entries, e, kind) {
				r.t.Fatalf("entry %d lacks kind %d; lost: %v", e.ID.Number, kind, found.Lost)
			}
		}
	}
}
