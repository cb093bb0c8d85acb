package source_test

import (
	"testing"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/edgetest"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

func (f *farm) wantSeen(want int) {
	f.t.Helper()
	if seen, _ := f.stages["a"].Sensors(); seen != want {
		f.t.Errorf("at %.0f s it hears %d sensors, want %d", (sample.Now() - f.t0).Seconds(), seen, want)
	}
}

func TestASteadyValueCountsAsHeardWhereNothingIsPeriodic(t *testing.T) {
	story(t, func(f *farm) {
		cat := catalog.Reference(1, 1)
		cat.Version++
		for i := range cat.Kinds {
			cat.Kinds[i].OnChange = true
		}
		f.Apply(state.Command{Config: &records.Config{Version: 9, Catalog: cat}})
		f.route(edges...)
		f.runUntil(5)
		f.wantSeen(0)
		f.change(f.at(5), 1)
		for s := sample.Time(7); s < 200; s += 7 {
			f.runUntil(s)
			f.wantSeen(1)
		}
	})
}

func TestAGroupThatStopsAmongOthersIsMissedWithinSeconds(t *testing.T) {
	story(t, func(f *farm) {
		const other = edgetest.NacelleTemp + 1
		f.stream(0, 20)
		f.wantSeen(1)
		hearing := f.stages["a"].Hearing()
		for s := sample.Time(21); s <= 24; s++ {
			f.runUntil(s)
			f.keep("c", log.Entry{
				Turbine: 1, Form: log.Field, Arrived: sample.Now(), Span: f.span(s-1, s), Kinds: sample.KindsOf(other),
				Data: log.AppendSection(nil, other, series.AppendReadings(nil, []series.Reading{{Time: f.at(s)}})),
			})
		}
		f.runUntil(25)
		f.wantSeen(1) // The other.
		if got := f.stages["a"].Hearing(); got != hearing-1 {
			t.Errorf("it hears %d groups, and did hear %d", got, hearing)
		}
	})
}

// sendSensors sends a sample of each of some sensors of one periodic kind.
func (f *farm) sendSensors(at sample.Time, sensors ...uint16) {
	f.runUntil(at)
	table, g := f.Table("a"), sample.Group{Turbine: 1}
	for table.Shape(g).OnChange || table.Shape(g).Sensors < 2 {
		g.Kind++
	}
	var readings []series.Reading
	for _, sensor := range sensors {
		readings = append(readings, series.Reading{Time: f.at(at), Sensor: sensor})
	}
	f.keep("c", log.Entry{
		Turbine: 1, Form: log.Field, Arrived: sample.Now(), Span: f.span(at-1, at), Kinds: sample.KindsOf(g.Kind),
		Data: log.AppendSection(nil, g.Kind, series.AppendReadings(nil, readings)),
	})
}

func TestASensorThatStopsAmongItsKindIsMissedWithinSeconds(t *testing.T) {
	story(t, func(f *farm) {
		for s := sample.Time(1); s <= 20; s++ {
			f.sendSensors(s, 0, 1)
		}
		f.wantSeen(2)
		hearing := f.stages["a"].Hearing()
		for s := sample.Time(21); s <= 25; s++ {
			f.sendSensors(s, 0)
		}
		f.wantSeen(1)
		if got := f.stages["a"].Hearing(); got != hearing-1 {
			t.Errorf("it hears %d sensors, and did hear %d", got, hearing)
		}
		for s := sample.Time(26); s <= 28; s++ {
			f.sendSensors(s, 0, 1)
		}
		f.wantSeen(2)
	})
}

func TestASensorThatComesLessOftenThanItsKindIsCounted(t *testing.T) {
	story(t, func(f *farm) {
		for s := sample.Time(1); s <= 200; s++ {
			f.sendSensors(s, 0)
			if s%10 == 1 {
				f.sendSensors(s, 1)
			}
			if s > 12 { // Its first pause has ended.
				f.wantSeen(2)
			}
		}
	})
}

func TestASecondOutageShowsAsSoonAsTheFirst(t *testing.T) {
	story(t, func(f *farm) {
		for _, from := range []sample.Time{1, 51, 200} {
			for s := from; s < from+30; s++ {
				f.sendSensors(s, 0, 1)
			}
			f.change(f.at(from+29), 1)
			f.runUntil(from + 30)
			if seen, _ := f.stages["a"].Sensors(); seen == 0 {
				f.t.Errorf("it hears nothing of what came from %d s", from)
			}
			f.runUntil(from + 34)
			f.wantSeen(0)
		}
	})
}

func TestSlowGatewaysThatSendInTurnAreNoOutage(t *testing.T) {
	story(t, func(f *farm) {
		var kinds []sample.KindID
		for g := (sample.Group{Turbine: 1}); len(kinds) < 6; g.Kind++ {
			if !f.Table("a").Shape(g).OnChange {
				kinds = append(kinds, g.Kind)
			}
		}
		for s := sample.Time(1); s < 240; s++ {
			f.runUntil(s)
			if turn := int(s % 60 / 4); s%4 == 1 && turn < len(kinds) {
				f.keep("c", log.Entry{
					Turbine: 1, Form: log.Field, Arrived: sample.Now(), Span: f.span(s-1, s), Kinds: sample.KindsOf(kinds[turn]),
					Data: log.AppendSection(nil, kinds[turn], series.AppendReadings(nil, []series.Reading{{Time: f.at(s)}})),
				})
			}
			if s > 90 && f.stages["a"].Hearing() == 0 {
				f.t.Fatalf("at %d s it hears nothing", s)
			}
		}
	})
}
