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

// A fault lasts from 2 s to 8 s by its samples' times. Its turbine is shelved at 20 s, and it is raised at 30 s.
func TestALaterShelfHidesNoFaultOfABacklog(t *testing.T) {
	for name, c := range map[string]struct {
		timing    records.Timing
		endComes  sample.Time
		isShelved bool
	}{
		"all at once":                 {records.Unverified, 0, false},
		"in two messages":             {records.Unverified, 32 * second, false},
		"slowly, with trusted times":  {"", 36 * second, false},
		"at the pace of a slow clock": {records.Unverified, 36 * second, true},
	} {
		l, f := newLedger(t, hot, "a"), found(1, 2*second)
		f.Found, f.Timing.Timing = t0+30*second, c.timing
		l.apply(20*second, state.Command{Shelves: []records.Shelf{{ID: "crew", Turbine: 1, From: t0 + 20*second, Until: t0 + sample.Hour}}})
		if c.endComes != 0 {
			l.tell(30*second, f)
		}
		l.tell(max(c.endComes, 31*second), ended(f, 8*second))
		if got := records.Shelves(l.Shelves).Cover(&l.alert(f).Alert, l.Now); got != c.isShelved {
			t.Errorf("if it comes %s, shelved is %v", name, got)
		}
	}
}

func TestAFaultWithinOneFlushOfASlowClockStaysShelved(t *testing.T) {
	for lag, want := range map[sample.Time]bool{45 * second: true, 5 * second: false} { // With the second, it is of a backlog too.
		l, f := newLedger(t, hot, "a"), ended(found(1, 2*second), 8*second)
		f.Found, f.Timing.Timing = t0+60*second, records.Unverified
		l.apply(40*second, state.Command{Shelves: []records.Shelf{{ID: "crew", Turbine: 1, From: t0 + 40*second, Until: t0 + sample.Hour}}})
		l.apply(59*second, state.Command{Report: &state.Report{Edge: "a", Delays: []state.Delay{{Turbine: 1, Kinds: sample.KindsOf(f.Key.Kind), Lag: lag}}}})
		l.tell(60*second, f)
		if got := records.Shelves(l.Shelves).Cover(&l.alert(f).Alert, l.Now); got != want {
			t.Errorf("with a clock %.0f s slow, shelved is %v", lag.Seconds(), got)
		}
	}
}
