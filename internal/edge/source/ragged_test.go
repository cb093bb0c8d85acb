package source_test

import (
	"strings"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/mesh"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/testbed/memnet"
)

// A gateway's write ends after any line, so the farm has read further of some sensors than of others.
func TestAPieceEndsShortOfWhereTheFarmHasStoppedReading(t *testing.T) {
	story(t, func(f *farm) {
		f.stream(0, 40)
		f.raise()
		var g sample.Group
		var shape series.Shape
		table := f.Table("a")
		f.Read(func(s *state.State) {
			for wanted := range s.Wanted() {
				if other := table.Shape(wanted); other.Sensors > 1 && !other.OnChange && wanted.Kind >= g.Kind {
					g, shape = wanted, other
				}
			}
		})
		for s := sample.Time(40); s < 60; s++ {
			f.runUntil(s + 1)
			var readings []series.Reading
			for at := f.at(s) + shape.Period; at <= f.at(s+1); at += shape.Period {
				for sensor := range shape.Sensors {
					readings = append(readings, series.Reading{Time: at, Sensor: uint16(sensor)})
				}
			}
			if s == 59 {
				readings = readings[:len(readings)-1]
			}
			f.keep("c", log.Entry{
				Turbine: 1, Form: log.Field, Arrived: sample.Now(), Kinds: sample.KindsOf(g.Kind), Span: f.span(s, s+1),
				Data: log.AppendSection(nil, g.Kind, series.AppendReadings(nil, readings)),
			})
		}
		f.runUntil(80)
		f.stages["b"].Backlogs.Tell(mesh.Unread{1: {Kinds: sample.KindsOf(g.Kind), From: f.at(60)}})
		f.runUntil(81)

		var edition uint64
		f.Read(func(s *state.State) { edition = s.LateAt })
		piece, _, err := f.stages["c"].Pull(f.t.Context(), g, f.span(41, 70), edition)
		if filled := piece.Filled(); err != nil || !filled.Covers(f.span(41, 55)) || filled.Meets(sample.Span{From: f.at(60) - 1, To: f.at(70)}) {
			t.Errorf("it claims to have all of %v, though a sample at %v is unread: %+v (%v)", filled, f.at(60), piece.Gaps, err)
		}
	})
}

func TestAGapThatTheFarmReadsDuringItsPullIsNoSilence(t *testing.T) {
	story(t, func(f *farm) {
		f.stream(0, 40)
		f.raise()
		f.stream(40, 50)
		f.runUntil(80)
		f.holdBack(50)
		f.world.Set("a", "c", memnet.Conditions{Delay: 300 * time.Millisecond})
		time.AfterFunc(100*time.Millisecond, func() {
			f.send(50, 80)
			f.stages["b"].Backlogs.Tell(nil)
		})
		if piece := f.wantPiece(f.span(10, 70), 0, f.span(10, 50)); piece.Gaps[0].Reason != "not_arrived" {
			t.Errorf("the gaps are %+v", piece.Gaps)
		}
	})
}

// The gateway has died, or is only cut off. The farm has the same input either way.
func TestABacklogThatIsBrokenOffHoldsNothingBack(t *testing.T) {
	story(t, func(f *farm) {
		f.stream(0, 40)
		f.raise()
		f.stream(40, 50)
		f.runUntil(60)
		f.stages["b"].Backlogs.TellBrokenOff(mesh.Unread{1: {Kinds: sample.KindsOf(nacelle.Kind), From: f.at(50)}})
		for _, at := range []sample.Time{100, 17 * 60} {
			f.runUntil(at)
			f.wantPiece(f.span(45, 55), 0, f.span(45, 50))
			if gap := f.gapIn(f.span(55, 60)); gap.Reason != records.SourceSilent || !strings.Contains(gap.Detail, "farm was behind") {
				t.Errorf("at %d s it says of the backlog %+v", at, gap)
			}
			if gap := f.gapIn(f.span(61, 70)); gap.Reason != records.SourceSilent || gap.Detail != "" {
				t.Errorf("at %d s it says of the time after it %+v", at, gap)
			}
		}
	})
}
