package edge

import (
	"bytes"
	"compress/gzip"
	"io"
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Each file has the entries that an edge of release 0.4.0 applied in one seed's story of faults. The last has the state that they gave.
func TestEntriesOfAnEarlierReleaseGiveTheSameDecisions(t *testing.T) {
	files := must.Get(filepath.Glob("testdata/ledgers-0.4.0/*.gz"))
	if len(files) == 0 {
		t.Fatal("there are no ledgers")
	}
	for _, file := range files {
		t.Run(filepath.Base(file), func(t *testing.T) {
			var entries []struct {
				Index       uint64
				Entry, Then []byte
			}
			must.Do(records.Unmarshal(must.Get(io.ReadAll(must.Get(gzip.NewReader(bytes.NewReader(must.Get(os.ReadFile(file))))))), &entries))
			replayed, restored := newReplica(1, nil, func(state.Changes) {}), newReplica(1, nil, func(state.Changes) {})
			must.Do(restored.Restore(entries[len(entries)-1].Then))
			replayed.State.Farm = restored.State.Farm
			for _, e := range entries {
				replayed.Apply(e.Index, e.Entry)
			}
			must.Do(replayed.Restore(replayed.Snapshot()()))
			for field, want := range reflect.ValueOf(restored.State).Elem().Fields() {
				got := reflect.ValueOf(replayed.State).Elem().FieldByIndex(field.Index)
				if field.IsExported() && !bytes.Equal(records.Marshal(got.Interface()), records.Marshal(want.Interface())) {
					t.Errorf("after %d entries, %s is %+.300v, want %+.300v", len(entries), field.Name, got, want)
				}
			}
		})
	}
}
