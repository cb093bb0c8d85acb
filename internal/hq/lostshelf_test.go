package hq_test

import (
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

func TestAShelfForAllFarmsThatWasChangedAfterABackupTakesTheEarlierEnd(t *testing.T) {
	inBubble(t, 1, 2, func(r *rig) {
		now := sample.Now()
		ended := records.Shelf{ID: "ended", Rule: 1, From: now, Until: now + sample.Hour, Changed: now}
		extended := records.Shelf{ID: "extended", Rule: 2, From: now, Until: now + sample.Hour, Changed: now}
		r.check(r.any().Shelve(r.Context(), ended))
		r.check(r.any().Shelve(r.Context(), extended))
		r.restore(r.backup())

		ended.Until, ended.Changed = now+1, now+sample.Second
		extended.Until, extended.Changed = now+2*sample.Hour, now+sample.Second
		farms := []*farm{r.connected(1), r.connected(2)}
		farms[0].send(records.Up{Shelves: []records.Shelf{ended, extended}})
		extended.Until, extended.Changed = now+sample.Hour, extended.Changed+1
		for _, f := range farms {
			f.awaitDown("the shorter shelf", func(d *records.Down) bool { return slices.Contains(d.Shelves, extended) })
		}
		if got := r.any().Shelves(); !slices.Equal(got, []records.Shelf{ended, extended}) {
			r.Errorf("the shelves are %+v", got)
		}
	})
}
