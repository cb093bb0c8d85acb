package state_test

import (
	"testing"

	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

func TestAClearedAlertStaysShelvedAtItsFarm(t *testing.T) {
	l, f := newLedger(t, hot, "a"), found(1, 2*second)
	shelve := func(id string, at sample.Time) {
		l.apply(at, state.Command{Shelves: []records.Shelf{{ID: id, Turbine: 1, From: t0 + at, Until: t0 + at + sample.Hour, Changed: t0 + at}}})
	}
	isShelved := func() bool { return records.Shelves(l.Shelves).Cover(&l.alert(f).Alert, l.Now) }
	shelve("first", second)
	l.tell(4*second, ended(f, 3*second))
	if !isShelved() {
		t.Fatal("it was never shelved")
	}
	if shelve("second", 8*24*sample.Hour); !isShelved() {
		t.Error("the cleared alert is no longer shelved")
	}
}
