package log

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/windsnap/windsnap/internal/sample"
)

// tallying counts the bytes that are read from its files.
type tallying struct {
	vfs.FS
	bytes *atomic.Int64
}

type talliedFile struct {
	vfs.File
	bytes *atomic.Int64
}

func (t tallying) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	file, err := t.FS.Open(name, opts...)
	return talliedFile{file, t.bytes}, err
}

func (f talliedFile) ReadAt(p []byte, at int64) (int, error) {
	f.bytes.Add(int64(len(p)))
	return f.File.ReadAt(p, at)
}

// After a restart, each of a lane's channels reads its own kind.
func TestALanesPastIsReadFromTheDiskAboutOnce(t *testing.T) {
	const kinds = 50
	for _, count := range []int{300, 3000} {
		inBubble(t, 64<<20, 64<<20, func(r *rig) {
			var entries []Entry
			var all sample.Kinds
			for range count {
				e := r.entry(Field, 0, 1, "", sample.Span{From: sample.Now() - 1, To: sample.Now()})
				for kind := range sample.KindID(kinds) {
					all, e.Data = all.Or(sample.KindsOf(kind)), AppendSection(e.Data, kind, le.AppendUint64(make([]byte, 72), r.made))
				}
				e.Kinds = all
				r.put(e)
				entries = append(entries, e)
				time.Sleep(100 * time.Millisecond)
			}
			time.Sleep(time.Minute)
			r.stop()
			var read atomic.Int64
			l, err := Open(Options{FS: tallying{FS: r.disk, bytes: &read}, Dir: dir, Budget: r.budget, PinBudget: r.pinBudget})
			if r.Log = l; err != nil {
				t.Fatal(err)
			}
			go l.Run(r.t.Context())
			read.Store(0)
			for kind := range all.All() {
				found := r.Read(Query{Turbine: 1, Kinds: sample.KindsOf(kind), Span: always}).Entries
				if len(found) != count || !has(found, entries[count/2], kind) {
					t.Fatalf("it has %d entries of kind %d", len(found), kind)
				}
			}
			if times := float64(read.Load()) / float64(count*len(entries[0].Data)); times < 0.5 || times > 3.5 {
				t.Errorf("of %d entries, each byte was read %.1f times", count, times)
			}
			headers := Query{Turbine: 1, Kinds: all, Span: always, Bare: true, Unchecked: true}
			r.Read(headers)
			if read.Store(0); len(r.Read(headers).Entries) != count || read.Load() != 0 {
				t.Errorf("a second look at their headers has read %d bytes", read.Load())
			}
			time.Sleep(2 * warmFor)
			r.warm.mu.Lock()
			defer r.warm.mu.Unlock()
			if r.warm.size != 0 {
				t.Errorf("%d bytes are still kept", r.warm.size)
			}
		})
	}
}

func TestBatchesThatAreKeptForALanesReadsStaySqueezed(t *testing.T) {
	const kinds, sensors = 20, 30
	for _, count := range []int{100, 1000} {
		inBubble(t, 256<<20, 64<<20, func(r *rig) {
			var entries []Entry
			for range count {
				e := r.entry(Batch, 0, 1, "", sample.Span{From: sample.Now() - 100*sample.Millisecond, To: sample.Now()})
				for i := range kinds * sensors {
					run := sample.Run{Kind: sample.KindID(i / sensors), First: i % sensors, Sensors: 1, Count: 1, Start: e.Span.To - sample.Time(i)}
					run.Values = le.AppendUint32(nil, uint32(r.made)+uint32(i))
					e.Kinds, e.Data = e.Kinds.Or(sample.KindsOf(run.Kind)), run.Append(e.Data)
				}
				r.put(e)
				entries = append(entries, e)
				time.Sleep(100 * time.Millisecond)
			}
			time.Sleep(2 * time.Minute)
			for kind := range sample.KindID(kinds) {
				found := r.Read(Query{Turbine: 1, Kinds: sample.KindsOf(kind, kind+2), Span: always}).Entries
				if len(found) != count || !has(found, entries[count/2], kind) {
					t.Fatalf("it has %d entries of kind %d", len(found), kind)
				}
			}
			r.warm.mu.Lock()
			defer r.warm.mu.Unlock()
			if all := int64(count * len(entries[0].Data)); r.warm.size == 0 || r.warm.size > all/3 {
				t.Errorf("it keeps %d bytes of %d", r.warm.size, all)
			}
		})
	}
}
