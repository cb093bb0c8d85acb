package index_test

import (
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/hq/index"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/listing"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// counting counts the records that are read by key.
type counting struct {
	index.Reader
	gets, entries int
}

func (c *counting) ScanBack(r archive.Range, visit func(key, value []byte) bool) error {
	return c.Reader.ScanBack(r, func(key, value []byte) bool {
		c.entries++
		return visit(key, value)
	})
}

func (c *counting) Get(key []byte) ([]byte, bool, error) {
	c.gets++
	return c.Reader.Get(key)
}

func TestAnEarlierReleasesUnjudgedAlertsAreFoundAndThenListed(t *testing.T) {
	a, rng := open(t, vfs.NewMem(), "/archive"), rand.New(rand.NewPCG(1, 1))
	store := func(from, to sample.Time) {
		rows := map[records.AlertID]*index.Row{}
		for i := from; i < to; i++ {
			r := row(rng, start+i*sample.Second, 4)
			if rows[r.Alert.ID()] = r; i%100 == 0 {
				r.Alert.Standing = records.Unjudged
			}
		}
		put(t, a, rows)
	}
	wantFound := func(count int) (gets int) {
		from := &counting{Reader: a}
		if got := must.Get(index.Search(t.Context(), from, listing.Query{Standing: records.Unjudged})); len(got) != count {
			t.Fatalf("it found %d of %d", len(got), count)
		}
		return from.gets
	}
	store(0, 5000)
	must.Get(a.Write(t.Context(), &archive.Batch{Clear: []archive.Range{archive.Prefix([]byte{byte(index.Lists), 'j'})}}))
	for isDone := false; !isDone; {
		wantFound(50)
		var b archive.Batch
		isDone = must.Get(index.Unjudged.List(a, &b))
		must.Get(a.Write(t.Context(), &b))
	}
	if store(5000, 5001); wantFound(51) > 52 {
		t.Error("it still reads other alerts")
	}
}

func TestAFarmsPartOfAListReadsNoRow(t *testing.T) {
	a, rng := open(t, vfs.NewMem(), "/archive"), rand.New(rand.NewPCG(1, 1))
	list, from := index.Share(index.Every), &counting{Reader: a}
	for i := range 4 {
		r := row(rng, start+sample.Time(i), 4)
		r.Alert.Farm = 1 + i%2
		put(t, a, map[records.AlertID]*index.Row{r.Alert.ID(): r})
		if ids := must.Get(list.Of(from, r.Alert.Farm)); len(ids) != 1+i/2 || ids[i/2] != r.Alert.ID() || from.gets > 0 {
			t.Errorf("after %d alerts and %d reads, the last one's farm has %v", i+1, from.gets, ids)
		}
	}
}
