package log

import (
	"testing"
	"unsafe"

	"github.com/windsnap/windsnap/internal/sample"
)

func TestRecordsShareTheirRoomAndTheirKinds(t *testing.T) {
	for _, entries := range []int{1000, 10000} {
		var list []Entry
		for i := range entries {
			list = append(list, Entry{ID: ID{Number: uint64(i)}, Turbine: i % 2, Kinds: sample.KindsOf(100, sample.KindID(i%3))})
		}
		var s *segment
		count := testing.AllocsPerRun(1, func() {
			l := new(Log)
			s = &segment{parts: map[int]*part{}}
			for i := range list {
				l.add(s, Stamp(i+1), &list[i])
			}
		})
		sets := map[*byte]bool{}
		for i, r := range s.records {
			if sets[unsafe.StringData(string(r.Kinds))] = true; r.ID != list[i].ID || r.Kinds != list[i].Kinds || r.stamp != Stamp(i+1) {
				t.Fatalf("record %d is %+v", i, r)
			}
		}
		if count > float64(entries/5) || len(sets) > 6 {
			t.Errorf("%d entries take %v allocations, and have %d sets of kinds", entries, count, len(sets))
		}
	}
}
