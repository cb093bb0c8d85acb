package source_test

import (
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/edge/edgetest"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/sched"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
)

// birth has an edge take a birth with the nacelle's value.
func (f *farm) birth(taker string, value float64) {
	now := sample.Now()
	readings := series.AppendReadings(nil, []series.Reading{{Time: now, Value: value}, {Time: now + 1, Mode: series.Affirm}})
	f.keep(taker, log.Entry{
		Turbine: 1, Form: log.Field, Flags: log.Changes, Arrived: now, Span: sample.Span{From: now - 1, To: now + 1},
		Kinds: sample.KindsOf(nacelle.Kind), Data: log.AppendSection(nil, nacelle.Kind, readings),
	})
}

func TestABirthEndsWithTheEdgeThatTookIt(t *testing.T) {
	for name, c := range map[string]struct {
		taker, dies string
		rebornAfter time.Duration
		unknownTo   sample.Time
	}{
		"its primary":          {"a", "a", time.Hour, 100},
		"its standby":          {"b", "b", time.Hour, 100},
		"another edge's death": {"c", "b", time.Hour, 0},
		"reborn at once":       {"b", "b", 0, 52},
		"reborn later":         {"a", "a", 18 * time.Second, 70},
	} {
		t.Run(name, func(t *testing.T) {
			story(t, func(f *farm) {
				f.reportOnChange()
				f.runUntil(5)
				f.birth(c.taker, 1)
				f.runUntil(51)
				f.machines[c.dies].Stop()
				f.runUntil(52)
				f.Evict(c.dies)
				f.route(edges...)
				defer time.AfterFunc(c.rebornAfter, func() { f.birth("c", 1) }).Stop()
				f.runUntil(105)
				holes := holesOf(f.fetch(f.span(10, 100)))
				tooLong := len(holes) > 0 && (holes[0].From < f.at(49) || holes[len(holes)-1].To > f.at(c.unknownTo))
				if tooLong || !holes.Covers(sample.Span{From: f.at(51), To: f.at(c.unknownTo) - 1}) {
					f.t.Errorf("it is unknown in %v, from %v on", holes, f.t0)
				}
			})
		})
	}
}

// The doubt follows the last that its edge took, which is far beyond what a carry reads.
func TestADoubtBeyondTheFrontierIsLoggedOnce(t *testing.T) {
	story(t, func(f *farm) {
		f.reportOnChange()
		f.runUntil(5)
		f.birth("c", 1)
		f.runUntil(30)
		f.changeFrom(f.at(90), f.at(30), 2)
		f.runUntil(31)
		f.machines["c"].Stop()
		f.Evict("c")
		f.route("a", "b")
		f.runUntil(120)
		doubts := 0
		for _, e := range f.machines["a"].Log.Read(log.Query{Turbine: 1, Kinds: sample.KindsOf(nacelle.Kind), Span: f.span(89, 91)}).Entries {
			if e.Flags == log.Changes && e.Span.From >= f.at(89) {
				doubts++
			}
		}
		if doubts != 1 {
			f.t.Errorf("the doubt is logged %d times", doubts)
		}
	})
}

// To a carry, entries that are dated ahead are as those beyond a frontier that is behind.
func TestADoubtFollowsWhatItsEdgeTookBeyondTheFrontier(t *testing.T) {
	story(t, func(f *farm) {
		f.reportOnChange()
		f.runUntil(5)
		f.birth("c", 1)
		f.runUntil(30)
		for s := sample.Time(30); s < 90; s++ {
			alive := series.AppendReadings(nil, []series.Reading{{Time: f.at(s + 1), Mode: series.Alive}})
			f.keep("c", log.Entry{
				Turbine: 1, Form: log.Field, Arrived: f.at(s + 1), Span: f.span(s, s+1),
				Kinds: sample.KindsOf(nacelle.Kind), Data: log.AppendSection(nil, nacelle.Kind, alive),
			})
		}
		f.runUntil(31)
		f.machines["c"].Stop()
		f.Evict("c")
		f.route("a", "b")
		f.runUntil(130)
		stretch, err := f.stages["a"].Fetch(f.t.Context(), nacelle, f.span(10, 120), false, 0)
		if holes := holesOf(stretch); err != nil || len(holes) != 1 || holes[0] != (sample.Span{From: f.at(90) + 1, To: f.at(120)}) {
			f.t.Errorf("its edge was last heard at %v, and it is unknown in %v (%v)", f.at(90), holes, err)
		}
	})
}

// Edge c goes on taking changes after it has been given up, and the farm gets them once it has gone.
func TestAChangeFromAnEdgeThatWasGivenUpEndsWithIt(t *testing.T) {
	for _, rebornAt := range []sample.Time{60, 200} {
		story(t, func(f *farm) {
			f.reportOnChange()
			f.runUntil(5)
			f.birth("c", 1)
			f.runUntil(30)
			f.machines["c"].Stop()
			f.Evict("c")
			f.route("a", "b")
			defer time.AfterFunc(time.Duration((rebornAt-30)*second), func() { f.birth("b", 3) }).Stop()
			f.runUntil(100)
			f.strayOf(edgetest.Live("c").Boot, f.at(33), series.Reading{Time: f.at(33), Value: 2})
			f.runUntil(150)
			f.wantUnknown(34, min(rebornAt-1, 140))
		})
	}
}

// No edge has known the process that took the birth, as after a blackout. Strays bring a carry before the ledger has a leader.
func TestNoCarryPassesABirthThatIsUndecided(t *testing.T) {
	story(t, func(f *farm) {
		const gone = 77
		f.unled.Store(true)
		f.reportOnChange()
		f.runUntil(5)
		f.strayOf(gone, f.at(5), series.Reading{Time: f.at(5) - 1, Value: 1}, series.Reading{Time: f.at(5), Mode: series.Affirm})
		f.runUntil(40)
		f.strayOf(gone, f.at(8), series.Reading{Time: f.at(8), Value: 2})
		f.runUntil(45)
		f.unled.Store(false)
		f.runUntil(150)
		f.wantUnknown(9, 140)
	})
}

// strayOf has the farm find what some process took at some time.
func (f *farm) strayOf(taker uint64, at sample.Time, readings ...series.Reading) {
	e := log.Entry{
		ID: log.ID{Taker: taker, Number: uint64(at)}, Turbine: 1, Form: log.Field, Flags: log.Changes, Arrived: at,
		Span: sample.Span{From: at - 2, To: at}, Kinds: sample.KindsOf(nacelle.Kind),
		Data: log.AppendSection(nil, nacelle.Kind, series.AppendReadings(nil, readings)),
	}
	if _, err := f.machines["b"].Log.Append(e); err != nil {
		f.t.Fatal(err)
	}
	late := state.Late{Turbine: 1, Kinds: e.Kinds, Span: e.Span, Replaces: true, Stray: true}
	f.Apply(state.Command{Report: &state.Report{Edge: "b", Late: []state.Late{late}}})
}

func (f *farm) wantUnknown(from, to sample.Time) {
	f.t.Helper()
	for s := from; s < to; s++ { // A short read goes by the carries.
		stretch, err := f.stages["a"].Fetch(f.t.Context(), nacelle, f.span(s, s+1), false, 0)
		if err != nil || !holesOf(stretch).Covers(f.span(s, s+1)) {
			f.t.Fatalf("after %d s it reads %+v (%v)", s, stretch, err)
		}
	}
}

// The carry that logs the doubt is dated from before it, and repeats it.
func TestADoubtIsLateThoughItsCarryRepeatsIt(t *testing.T) {
	story(t, func(f *farm) {
		f.reportOnChange()
		f.runUntil(5)
		f.birth("c", 1)
		f.runUntil(30)
		f.fetch(f.span(20, 28))
		f.machines["c"].Stop()
		f.runUntil(36)
		if _, err := f.stages["a"].Fetch(f.t.Context(), nacelle, f.span(20, 34), false, 0); err != nil {
			f.t.Fatal(err)
		}
		free := f.machines["a"].Clog(f.t, sched.Past) // The carry waits for its turn.
		f.Evict("c")
		f.route("a", "b")
		time.Sleep(1500 * time.Millisecond)
		free()
		f.runUntil(60)
		if late, _ := f.late(); !late.Covers(f.span(31, 34)) {
			f.t.Errorf("from %v on, the ledger lists %v", f.t0, late)
		}
	})
}
