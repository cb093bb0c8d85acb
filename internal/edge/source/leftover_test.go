package source_test

import (
	"fmt"
	"math"
	"testing"

	"github.com/windsnap/windsnap/internal/edge/edgetest"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
)

// An edge had the lane for a moment, and doubted its source's times.
func TestSnapshotsWaitForALeftOverDoubtOnlyUntilItsSourceIsOnTime(t *testing.T) {
	for _, isOnTime := range []bool{true, false} {
		story(t, func(f *farm) {
			f.streamField(0, 40, 0)
			u := state.Undated{Group: nacelle, Hole: f.span(20, 21), Settled: f.at(20), Reached: f.at(20), Arrived: f.at(40), Until: f.at(100), HeldUntil: f.at(100)}
			f.Apply(state.Command{Report: &state.Report{Edge: "b", As: f.Table("b").Member, Undated: []state.Undated{u}}})
			if f.streamField(40, 50, 0); !f.snapshotsWait() {
				t.Error("snapshots have not waited for the source to show its times")
			}
			if isOnTime {
				f.streamField(50, 60, 0)
			}
			if f.runUntil(60); f.snapshotsWait() == isOnTime {
				t.Errorf("the source is on time: %t, and snapshots wait: %t", isOnTime, f.snapshotsWait())
			}
		})
	}
}

// Its old id then has no reader, and soon no samples.
func TestALeftOverDoubtEndsOnceItsSourceIsOnTimeUnderANewID(t *testing.T) {
	story(t, func(f *farm) {
		f.streamField(0, 40, 0)
		u := state.Undated{Group: nacelle, Hole: f.span(20, 21), Settled: f.at(20), Reached: f.at(20), Arrived: f.at(40), Until: f.at(100), HeldUntil: f.at(100)}
		f.Apply(state.Command{Report: &state.Report{Edge: "b", As: f.Table("b").Member, Undated: []state.Undated{u}}})
		heir := f.importHeir("°C", true)
		for s := sample.Time(41); s <= 65; s++ {
			var readings []series.Reading
			for at := f.at(s-1) + edgetest.Period; at <= f.at(s); at += edgetest.Period {
				readings = append(readings, series.Reading{Time: at})
			}
			f.runUntil(s)
			f.keep("c", log.Entry{
				Turbine: 1, Form: log.Field, Arrived: sample.Now(), Kinds: sample.KindsOf(heir), Span: sample.Span{From: readings[0].Time - 1, To: f.at(s)},
				Data: log.AppendSection(nil, heir, series.AppendReadings(nil, readings)),
			})
			if s == 50 && !f.snapshotsWait() {
				t.Error("snapshots have not waited for the source to show its times")
			}
		}
		if f.snapshotsWait() {
			t.Error("snapshots still wait")
		}
	})
}

// Its clock is 8 s slow, so it is never on time.
func TestALeftOverBacklogKeepsRecordsPartialOnlyUntilItsSourceIsLive(t *testing.T) {
	for _, slow := range []sample.Time{8, 60, 500} {
		t.Run(fmt.Sprintf("%d s slow", slow), func(t *testing.T) {
			story(t, func(f *farm) {
				f.streamField(0, 40, -slow)
				u := state.Undated{Group: nacelle, Hole: f.span(20, 21), Settled: f.at(20), Arrived: f.at(40), Until: f.at(100), Backlog: sample.KindsOf(nacelle.Kind)}
				f.Apply(state.Command{Report: &state.Report{Edge: "b", As: f.Table("b").Member, Undated: []state.Undated{u}}})
				if f.streamField(40, 55, -slow); !f.isInDoubt(25) {
					t.Error("it has ended before its source was live")
				}
				if f.streamField(55, 70, -slow); f.isInDoubt(25) {
					t.Error("records still wait")
				}
			})
		})
	}
}

// An edge saw stamps go back, of kinds that no rule reads, and lost its power. A complete record gets no revision while that doubt lasts.
func TestALeftOverDoubtOfUnreadKindsEndsOnceTheyAreAllOnTime(t *testing.T) {
	both := sample.KindsOf(nacelle.Kind, nacelle.Kind+1)
	for name, c := range map[string]struct {
		kinds      sample.Kinds
		heardUntil sample.Time
		ends       bool
	}{
		"on time":            {sample.KindsOf(nacelle.Kind), 70, true},
		"silent again":       {sample.KindsOf(nacelle.Kind), 50, false},
		"another not at all": {both, 70, false},
	} {
		t.Run(name, func(t *testing.T) {
			story(t, func(f *farm) {
				f.SetRule(withAndWithoutReader[1])
				f.route(edges...)
				f.streamField(0, 40, 0)
				u := state.Undated{Group: sample.Group{Turbine: 1, Kind: math.MaxUint16}, Kinds: c.kinds, Hole: f.span(35, 36), Settled: f.at(39), Reached: f.at(39), Arrived: f.at(40), Until: f.at(100)}
				f.Apply(state.Command{Report: &state.Report{Edge: "b", As: f.Table("b").Member, Undated: []state.Undated{u}}})
				hasEnded := func() (has bool) {
					f.Read(func(farm *state.State) { has = len(farm.Undated) == 0 })
					return has
				}
				if f.streamField(40, 50, 0); hasEnded() {
					t.Error("it has ended before its source showed its times")
				}
				f.streamField(50, c.heardUntil, 0)
				if f.runUntil(70); hasEnded() != c.ends {
					t.Errorf("it has ended: %t, want %t", hasEnded(), c.ends)
				}
			})
		})
	}
}
