//go:build known

package index_test

import (
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/hq/index"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/listing"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

func TestKnownARareWordCostsLittleAmongManyNotes(t *testing.T) {
	const notes = 5000
	a, rng, rows := open(t, vfs.NewMem(), "/archive"), rand.New(rand.NewPCG(5, 5)), map[records.AlertID]*index.Row{}
	listSubjects(t, a)
	for i := range notes {
		r := row(rng, start+sample.Time(i)*sample.Minute, notes)
		r.Review = &listing.Review{Note: "The crew has looked at it", By: "ada"}
		rows[r.Alert.ID()] = r
	}
	put(t, a, rows)
	from := &counting{Reader: a}
	must.Get(fleet.known().Search(t.Context(), from, listing.Query{Limit: 100, Subject: listing.Subject{Words: []string{"nowhere"}}}))
	if from.entries >= notes/2 {
		t.Errorf("it passed over %d of %d notes", from.entries, notes)
	}
}
