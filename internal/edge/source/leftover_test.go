package source_test

import (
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
	story(t, func(f *farm) {
		f.streamField(0, 40, -8)
		u := state.Undated{Group: nacelle, Hole: f.span(20, 21), Settled: f.at(20), Arrived: f.at(40), Until: f.at(100), Backlog: sample.KindsOf(nacelle.Kind)}
		f.Apply(state.Command{Report: &state.Report{Edge: "b", As: f.Table("b").Member, Undated: []state.Undated{u}}})
		if f.streamField(40, 55, -8); !f.isInDoubt(25) {
			t.Error("it has ended before its source was live")
		}
		if f.streamField(55, 70, -8); f.isInDoubt(25) {
			t.Error("records still wait")
		}
	})
}
