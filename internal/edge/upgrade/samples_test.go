package upgrade

import (
	"bytes"
	"hash/crc32"
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/windsnap/windsnap/internal/base/durable"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/testbed/memdisk"
)

var group = sample.Group{Turbine: 7, Kind: 3}

func secondAt(n sample.Time) sample.Span {
	return sample.Span{From: n * sample.Second, To: (n + 1) * sample.Second}
}

func runsAt(n sample.Time) []byte {
	run := sample.Run{Kind: group.Kind, Sensors: 1, Count: 1, Start: secondAt(n).To, Values: le.AppendUint32(nil, uint32(n))}
	return run.Append(nil)
}

// oldFile is a file of 0.1.0 with a record for each of some seconds.
func oldFile(seconds ...sample.Time) []byte {
	file := []byte(magic)
	for _, n := range seconds {
		runs := runsAt(n)
		head := le.AppendUint32(nil, uint32(group.Turbine))
		head = le.AppendUint32(head, uint32(group.Kind))
		head = le.AppendUint64(head, uint64(secondAt(n).From))
		head = le.AppendUint64(head, uint64(secondAt(n).To))
		head = le.AppendUint32(head, uint32(len(runs)))
		head = le.AppendUint32(head, crc32.Checksum(runs, castagnoli))
		file = le.AppendUint32(file, crc32.Checksum(head, castagnoli))
		file = slices.Concat(file, head, runs)
	}
	return file
}

func TestSamplesWithDamageAndAFullDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		damaged, torn := oldFile(1, 2, 3), oldFile(4, 5)
		damaged[len(oldFile(1, 2))-1]++
		disk := memdisk.New()
		if err := durable.MakeDir(disk, "/data/samples"); err != nil {
			t.Fatal(err)
		}
		for name, content := range map[string][]byte{
			"hold-000000001":   damaged,
			"outbox-000000002": torn[:len(torn)-3],
			"outbox-000000003": nil,
			lossesFile:         records.Marshal([]oldLoss{{Group: group, Gaps: []records.Gap{{Span: secondAt(9), Reason: records.OutboxFull}}}}),
		} {
			must.Get(durable.Replace(disk, "/data/samples/"+name, content)).Close()
		}
		opts := log.Options{FS: disk, Dir: "/data/log", Log: slog.New(slog.DiscardHandler)}

		disk.SetFree(0)
		err := Samples("/data", opts)
		if left, _ := disk.Files("/data/samples"); err == nil || len(left) != 4 {
			t.Fatalf("on a full disk it says %v, and leaves %v", err, left)
		}
		disk.SetFree(memdisk.Capacity)
		if err := Samples("/data", opts); err != nil {
			t.Fatal(err)
		}

		disk = disk.Crash(nil)
		opts.FS = disk
		if left, _ := disk.Files("/data/samples"); left != nil {
			t.Errorf("%v are left", left)
		}
		kinds := sample.KindsOf(group.Kind)
		found := must.Get(log.Open(opts)).Read(log.Query{Turbine: group.Turbine, Kinds: kinds, Span: sample.Span{To: sample.Minute}})
		same := func(e log.Entry, n sample.Time) bool { return e.Span == secondAt(n) && bytes.Equal(e.Data, runsAt(n)) }
		if !slices.EqualFunc(found.Entries, []sample.Time{1, 3, 4}, same) {
			t.Errorf("the log has %+v", found.Entries)
		}
		want := []log.Loss{{Kinds: kinds, Span: secondAt(2), Reason: records.DiskFailed}, {Kinds: kinds, Span: secondAt(9), Reason: records.OutboxFull}}
		if !slices.Equal(found.Lost, want) {
			t.Errorf("the log has lost %+v, want %+v", found.Lost, want)
		}
	})
}
