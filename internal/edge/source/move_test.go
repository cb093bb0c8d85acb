package source_test

import (
	"slices"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/edge/edgetest"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/sched"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// streamField has a field gateway send each second of a span to edge c, which applies the ledger's offset. Each value is its true time.
func (f *farm) streamField(from, to, ahead sample.Time) {
	for s := from; s < to; s++ {
		f.runUntil(s + 1)
		f.sendField(s, ahead)
	}
}

func (f *farm) sendField(s, ahead sample.Time) {
	var offset sample.Time
	f.Read(func(farm *state.State) {
		if c := records.LastClock(farm.Clocks[1], records.SensorOf(nacelle.Kind, 0), f.at(s+ahead)); c != nil {
			offset = c.Offset
		}
	})
	var readings []series.Reading
	for t := f.at(s) + edgetest.Period; t <= f.at(s+1); t += edgetest.Period {
		readings = append(readings, series.Reading{Time: t + ahead*second, Offset: offset, Value: (t - f.t0).Seconds()})
	}
	f.keep("c", log.Entry{
		Turbine: 1, Form: log.Field, Arrived: sample.Now(), Kinds: sample.KindsOf(nacelle.Kind),
		Span: sample.Span{From: readings[0].Farm() - 1, To: readings[len(readings)-1].Farm()},
		Data: log.AppendSection(nil, nacelle.Kind, series.AppendReadings(nil, readings)),
	})
}

// wantTrueTimes checks that the farm has each sample up to some time once, where it was taken.
func (f *farm) wantTrueTimes(to sample.Time) {
	f.t.Helper()
	var points []sample.Point
	for r := range sample.Runs(f.fetch(f.span(0, to)).Runs) {
		points = r.AppendPoints(points, 0)
	}
	wrong := slices.IndexFunc(points, func(p sample.Point) bool { return (p.Time - f.t0).Seconds() != p.Value })
	if want := int(to * second / edgetest.Period); len(points) != want || wrong >= 0 {
		f.t.Errorf("it has %d samples of %d, and number %d is misdated", len(points), want, wrong)
	}
}

func (f *farm) snapshotsWait() (waits bool) {
	f.Read(func(farm *state.State) { waits = farm.AwaitsDates(nacelle, f.span(0, 1000), sample.Now()).Waits })
	return waits
}

func TestANewPrimaryGoesOnWithAStepBack(t *testing.T) {
	for _, rule := range withAndWithoutReader {
		for dies := sample.Time(39); dies < 48; dies++ {
			story(t, func(f *farm) {
				f.SetRule(rule)
				f.route(edges...)
				for s := range sample.Time(80) {
					f.streamField(s, s+1, -30*min(1, s/40))
					if s == dies {
						time.Sleep(700 * time.Millisecond)
						f.machines["a"].Stop()
						f.Evict("a")
						f.route("b", "c")
					}
				}
				f.wantTrueTimes(78)
				if f.snapshotsWait() || t.Failed() {
					f.t.Fatalf("with %q, and a death at %d s, snapshots wait: %t", rule, dies, f.snapshotsWait())
				}
			})
		}
	}
}

// A look takes no virtual time, so this holds the turn of the pulls, and sees that the look doesn't need it.
func TestALookDoesNotTakeTheTurnOfPulls(t *testing.T) {
	story(t, func(f *farm) {
		f.streamField(0, 40, 0)
		defer f.machines["a"].Clog(f.t, sched.Snapshots)()
		f.streamField(40, 80, -30)
		f.wantTrueTimes(78)
	})
}

func TestSnapshotsWaitForAMoveThatStopsHalfWay(t *testing.T) {
	story(t, func(f *farm) {
		f.streamField(0, 40, 0)
		f.machines["b"].SyncTakes.Store(int64(3 * time.Second)) // The copies are logged, and the voids wait for them.
		f.machines["c"].SyncTakes.Store(int64(3 * time.Second))
		f.streamField(40, 45, -30)
		f.machines["a"].Stop()
		f.machines["b"].SyncTakes.Store(0)
		f.machines["c"].SyncTakes.Store(0)
		logged := f.machines["b"].Log.Read(log.Query{Turbine: 1, Kinds: sample.KindsOf(nacelle.Kind), Span: f.span(0, 45)}).Entries
		if !slices.ContainsFunc(logged, func(e log.Entry) bool { return e.Span.To > f.at(40) }) || slices.ContainsFunc(logged, func(e log.Entry) bool { return e.Flags == log.Void }) {
			f.t.Fatal("the move is not half way")
		}
		for _, s := range []sample.Time{50, 200, 1100} {
			if f.runUntil(s); !f.snapshotsWait() {
				t.Errorf("at %d s, a snapshot may take the samples twice", s)
			}
		}
		f.Evict("a")
		f.route("b", "c")
		f.runUntil(1105)
		f.wantTrueTimes(45)
		if f.snapshotsWait() {
			t.Error("snapshots still wait")
		}
	})
}

// doubt has the ledger doubt a group's times from 20 s on, whose source had got to 72 s.
func (f *farm) doubt(g sample.Group) {
	f.stream(0, 40)
	f.raise()
	f.stream(40, 75)
	u := state.Undated{Group: g, Hole: f.span(20, 21), Until: f.at(130), HeldUntil: f.at(130), Reached: f.at(72)}
	f.Apply(state.Command{Report: &state.Report{Edge: "b", As: f.Table("b").Member, Undated: []state.Undated{u}}})
	if !f.snapshotsWait() {
		f.t.Fatal("the ledger has no doubt")
	}
}

func TestABatchGatewaysStreamsWaitForNoOthersClock(t *testing.T) {
	story(t, func(f *farm) {
		f.doubt(sample.Group{Turbine: 1, Kind: nacelle.Kind + 1})
		f.wantPiece(f.span(10, 70), 0, f.span(10, 70))
	})
}

func TestADoubtTakesBackNothingThatHeadquartersMayHave(t *testing.T) {
	story(t, func(f *farm) {
		f.doubt(nacelle)
		f.wantNotYet(f.span(10, 70))
	})
}

func TestAResendFromLongBeforeAStepBackCountsOnce(t *testing.T) {
	story(t, func(f *farm) {
		f.streamField(0, 100, 0)
		f.streamField(100, 190, -60)
		f.sendField(98, 0)
		f.streamField(190, 200, -60)
		f.wantTrueTimes(198)
	})
}
