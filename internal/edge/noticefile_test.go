package edge

import (
	"math"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/windsnap/windsnap/internal/base/allocs"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

func TestADamagedNoticeIsNeverShown(t *testing.T) {
	list := []state.Notice{{Alert: records.Alert{Rule: 7, Time: 1234567}}}
	file := encodeNotices(list)
	for _, whole := range [][]byte{file, marshalSummed([]byte{summedNotices}, list), records.Marshal(list)} {
		if got, err := decodeNotices(whole); err != nil || len(got) != 1 || got[0].Alert.Time != list[0].Alert.Time {
			t.Fatalf("it reads %+v, %v", got, err)
		}
	}
	for bit := range 8 * len(file) {
		damaged := slices.Clone(file)
		damaged[bit/8] ^= 1 << (bit % 8)
		if got, err := decodeNotices(damaged); err == nil {
			t.Errorf("with bit %d damaged, it reads %+v", bit, got)
		}
	}
}

func someNotices(from, to int) (list []state.Notice) {
	for i := from; i < to; i++ {
		list = append(list, state.Notice{Alert: records.Alert{Farm: 1, Rule: 1, Time: sample.Time(i + 1)}})
	}
	return list
}

func noMore() []state.Notice { return nil }

func TestTheFileOfNoticesKeepsWhatIsPending(t *testing.T) {
	r, file := newReplica(1, nil, nil), noticeFile{disk: vfs.NewMem(), path: "/" + noticesFile}
	defer file.close()
	saves := func(want int) {
		t.Helper()
		must.Do(file.save(r, noMore))
		if got, err := readNotices(file.disk, file.path); len(got) != want || err != nil {
			t.Fatalf("it has %d, want %d: %v", len(got), want, err)
		}
	}
	saves(0)
	for i := range 3 {
		r.showPending(someNotices(i, i+1))
		saves(i + 1)
	}
	r.announce(1, state.AlertChange{After: &state.Alert{Alert: someNotices(0, 1)[0].Alert}})
	saves(2)
	r.showPending(someNotices(3, 4))
	saves(3)
}

func TestANoticeThatIsWrittenAheadOutlastsAReplacement(t *testing.T) {
	r, file := newReplica(1, nil, nil), noticeFile{disk: vfs.NewMem(), path: "/" + noticesFile}
	defer file.close()
	r.showPending(someNotices(0, 1))
	must.Do(file.save(r, noMore))
	r.announce(1, state.AlertChange{After: &state.Alert{Alert: someNotices(0, 1)[0].Alert}})
	publish, ahead := must.Get(file.write(r, noMore)), someNotices(1, 2)
	file.writeAhead(ahead)
	before := must.Get(readNotices(file.disk, file.path))
	must.Do(publish())
	after := must.Get(readNotices(file.disk, file.path))
	if len(before) != 2 || len(after) != 1 || after[0].Alert.Time != ahead[0].Alert.Time {
		t.Errorf("it had %+v, and has %+v", before, after)
	}
}

func TestACrashInAnAppendCostsNoEarlierNotice(t *testing.T) {
	first := encodeNotices(someNotices(0, 2))
	both := appendNotices(slices.Clone(first), someNotices(2, 3))
	for size := len(first); size < len(both); size++ {
		if got, err := decodeNotices(both[:size]); len(got) != 2 || err != nil {
			t.Fatalf("cut to %d bytes, it has %d: %v", size, len(got), err)
		}
		if got, _ := decodeNotices(append(slices.Clone(both[:size]), make([]byte, len(both)-size)...)); len(got) < 2 {
			t.Fatalf("blank after %d bytes, it has %d", size, len(got))
		}
	}
}

func TestANewNoticeCostsNoMoreAmongTenTimesAsMany(t *testing.T) {
	cost := func(pending int) uint64 {
		e, file := &Edge{replica: newReplica(1, nil, nil)}, noticeFile{disk: vfs.Default, path: filepath.Join(t.TempDir(), noticesFile)}
		defer file.close()
		var pins noticePins
		var link state.NewsCursor
		show := func(list []state.Notice) {
			e.replica.showPending(list)
			must.Do(file.save(e.replica, noMore))
			e.pinNotices(&pins)
			if alerts, _ := (uplinkFarm{Edge: e}).Pending(&link); alerts[list[0].Alert.ID()] == nil {
				t.Error("the link is not given it")
			}
		}
		show(someNotices(0, pending))
		least := uint64(math.MaxUint64)
		for i := pending; i < pending+3; i++ {
			least = min(least, allocs.Bytes(func() { show(someNotices(i, i+1)) }))
		}
		return least
	}
	if few, many := cost(500), cost(5000); many > 3*few {
		t.Errorf("it takes %d bytes among 500, and %d among 5,000", few, many)
	}
}
