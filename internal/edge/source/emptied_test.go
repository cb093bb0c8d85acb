package source_test

import (
	"testing"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/edge/edgetest"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
)

func (f *farm) fieldEntry(from, to sample.Time, mode series.Mode, flags log.Flags) log.Entry {
	var readings []series.Reading
	for _, t := range edgetest.Times(edgetest.Temps(f.span(from, to), edgetest.Mild)) {
		readings = append(readings, series.Reading{Time: t, Value: 1, Mode: mode})
	}
	return log.Entry{
		Turbine: 1, Form: log.Field, Flags: flags, Arrived: sample.Now(), Span: f.span(from, to),
		Kinds: sample.KindsOf(nacelle.Kind), Data: log.AppendSection(nil, nacelle.Kind, series.AppendReadings(nil, readings)),
	}
}

// Where a move has emptied a span, a piece has no gap, so it is never asked for again.
func TestAnEmptiedSpanIsNotSettledWithoutItsStrays(t *testing.T) {
	story(t, func(f *farm) {
		f.runUntil(40)
		f.raise()
		f.keep("c", f.fieldEntry(39, 40, series.Timed, 0))
		f.keep("c", f.fieldEntry(40, 44, series.Void, log.Void))
		stray := f.fieldEntry(40, 44, series.Timed, 0)
		stray.ID = log.ID{Taker: 7, Number: 7}
		f.runUntil(41)
		must.Get(f.machines["c"].Log.Append(stray))
		f.world.Partition([]string{"a"}, []string{"b", "c"})
		f.Apply(state.Command{Report: &state.Report{Edge: "c", Late: []state.Late{{Turbine: 1, Kinds: stray.Kinds, Span: stray.Span, Stray: true}}}})
		f.runUntil(50)
		f.world.Heal()
		f.runUntil(55)
		piece, _, err := f.stages["c"].Pull(f.t.Context(), nacelle, stray.Span, 0)
		if err != nil || len(piece.Data) == 0 && piece.Settled().Meets(f.span(41, 44)) {
			f.t.Errorf("it gave %+v, %v", piece, err)
		}
	})
}
