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

// kept is one step of an edge's ledger in a story of faults, as an earlier release took it.
type kept struct {
	Index uint64
	// A step applies Entry, or else starts from the snapshot From. Then, if set, is the snapshot that this gave.
	Entry, From, Then []byte
}

func TestEntriesOfAnEarlierReleaseGiveTheSameDecisions(t *testing.T) {
	for _, release := range []string{"0.4.0", "0.5.0", "0.6.0"} {
		files := must.Get(filepath.Glob("testdata/ledgers-" + release + "/*.gz"))
		if len(files) == 0 {
			t.Fatal("there are no ledgers of", release)
		}
		for _, file := range files {
			t.Run(release+"/"+filepath.Base(file), func(t *testing.T) {
				var steps []kept
				must.Do(records.Unmarshal(must.Get(io.ReadAll(must.Get(gzip.NewReader(bytes.NewReader(must.Get(os.ReadFile(file))))))), &steps))
				replay(t, steps)
			})
		}
	}
}

func replay(t *testing.T, steps []kept) {
	restored := func(snapshot []byte) *replica {
		r := newReplica(1, nil, func(state.Changes) {})
		must.Do(r.Restore(snapshot))
		return r
	}
	replayed := newReplica(restored(steps[len(steps)-1].Then).State.Farm, nil, func(state.Changes) {})
	for i, step := range steps {
		if step.From != nil {
			must.Do(replayed.Restore(step.From))
		} else {
			replayed.Apply(step.Index, step.Entry)
		}
		if step.Then == nil {
			continue
		}
		all := reflect.ValueOf(restored(replayed.Snapshot()()).State).Elem()
		for field, want := range reflect.ValueOf(restored(step.Then).State).Elem().Fields() {
			got := all.FieldByIndex(field.Index)
			if field.IsExported() && !bytes.Equal(records.Marshal(got.Interface()), records.Marshal(want.Interface())) {
				t.Fatalf("after %d entries, %s is %+.300v, want %+.300v", i+1, field.Name, got, want)
			}
		}
	}
}
