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
