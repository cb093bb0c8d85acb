package history

import (
	"bytes"
	"log/slog"
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/testbed/memdisk"
)

const (
	second = sample.Second
	plenty = 1 << 30
)

var (
	shard = Shard{Turbine: 1}
	group = sample.Group{Turbine: 1}
)

func seconds(from, to sample.Time) sample.Span {
	return sample.Span{From: (1000 + from) * second, To: (1000 + to) * second}
}

// runs has a sample each second, whose value is its number.
func runs(span sample.Span) []byte {
	r := sample.Run{Sensors: 1, Count: int(span.Len() / second), Seq: uint64(span.From / second), Start: span.From + second, Step: second}
	for row := range r.Count {
		r.Values = le.AppendUint32(r.Values, uint32(r.Seq)+uint32(row))
	}
	return r.Append(nil)
}

func open(t *testing.T, disk *memdisk.Disk, holdBudget, outboxBudget int64) *Store {
	s, err := Open(Options{FS: disk, Dir: "/samples", HoldBudget: holdBudget, OutboxBudget: outboxBudget, Log: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(s.Close)
	return s
}

// feed appends and sweeps, second by second.
func feed(s *Store, from, to sample.Time, r Retention) {
	for at := from; at < to; at++ {
		span := seconds(at, at+1)
		s.Inlet(shard).Append(span, "", runs(span))
		r.Now, r.History, r.Layout = span.To, 40*second, Layout{0}
		s.Sweep(&r)
		s.Flush(r.Now)
	}
}

func wantWhole(t *testing.T, s *Store, span sample.Span) {
	t.Helper()
	if found := s.Read(shard, 0, span); !bytes.Equal(found.Runs(), runs(span)) {
		t.Errorf("want %v, got %v and lost %v", span, found.Covered(), found.Lost)
	}
}

func wantLost(t *testing.T, s *Store, span sample.Span, reason records.Reason) {
	t.Helper()
	if found := s.Read(shard, 0, span); len(found.Extracts) > 0 || len(found.Lost) == 0 || found.Lost[0].Reason != reason {
		t.Errorf("want %v lost as %s, got %v and lost %v", span, reason, found.Covered(), found.Lost)
	}
}

func TestRepeatedAndLateBatches(t *testing.T) {
	s := open(t, memdisk.New(), plenty, plenty)
	for _, span := range []sample.Span{seconds(4, 8), seconds(6, 10), seconds(0, 2), seconds(0, 10), seconds(4, 8)} {
		s.Inlet(shard).Append(span, "", runs(span))
	}
	wantWhole(t, s, seconds(0, 10))
}

func TestWantedSamplesOutliveMemoryAndPowerUntilReleased(t *testing.T) {
	disk := memdisk.New()
	s := open(t, disk, plenty, plenty)
	feed(s, 0, 100, Retention{Pinned: map[sample.Group]sample.Spans{group: {seconds(10, 20)}}, Held: map[sample.Group]sample.Time{group: seconds(30, 0).From}})
	wantLost(t, s, seconds(0, 10), records.HistoryExpired)
	wantWhole(t, s, seconds(30, 100))

	disk = disk.Crash(nil)
	s = open(t, disk, plenty, plenty)
	wantWhole(t, s, seconds(10, 20))
	wantWhole(t, s, seconds(30, 59))
	feed(s, 100, 101, Retention{})
	if files, _ := disk.Files("/samples"); len(files) > 0 {
		t.Errorf("nothing is wanted, and the disk has %v", files)
	}
}

func TestBudgetsSayWhatTheyCost(t *testing.T) {
	disk := memdisk.New()
	s := open(t, disk, 0, 0)
	feed(s, 0, 100, Retention{Pinned: map[sample.Group]sample.Spans{group: {seconds(10, 20)}}, Held: map[sample.Group]sample.Time{group: seconds(30, 0).From}})
	wantLost(t, s, seconds(10, 20), records.OutboxFull)
	wantLost(t, s, seconds(30, 50), records.HoldFull)
	wantLost(t, open(t, disk.Crash(nil), 0, 0), seconds(10, 20), records.OutboxFull)
	if u := s.Usage(seconds(0, 100).To); u.Hold+u.Outbox > 0 || !slices.Equal(u.Problems, []records.Reason{records.HoldFull, records.OutboxFull}) {
		t.Errorf("usage is %+v", u)
	}
}

func TestFailingDiskLosesNothingThatFitsMemory(t *testing.T) {
	disk, wanted := memdisk.New(), Retention{Pinned: map[sample.Group]sample.Spans{group: {seconds(10, 20)}}}
	s := open(t, disk, plenty, plenty)
	disk.Break(true)
	feed(s, 0, 100, wanted)
	wantWhole(t, s, seconds(10, 20))
	disk.Break(false)
	feed(s, 100, 101, wanted)
	wantWhole(t, open(t, disk.Crash(nil), plenty, plenty), seconds(10, 20))
}

func TestDamageIsNeverServed(t *testing.T) {
	disk := memdisk.New()
	s := open(t, disk, plenty, plenty)
	feed(s, 0, 100, Retention{Pinned: map[sample.Group]sample.Spans{group: {seconds(10, 11)}}})
	files, _ := disk.Files("/samples")
	if err := disk.Flip(files[0], 0.99); err != nil {
		t.Fatal(err)
	}
	wantLost(t, s, seconds(10, 11), records.DiskFailed)
}
