package source_test

import (
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/edge/edgetest"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
)

// The gateway has waited for the move, and then sends one message after another.
func TestAMoveIsListedOnceUnlessTheNewStageHasBeenRead(t *testing.T) {
	for _, rule := range withAndWithoutReader {
		for _, isRead := range []bool{false, true} {
			story(t, func(f *farm) {
				f.SetRule(rule)
				f.route(edges...)
				f.streamField(0, 11, 0)
				f.runUntil(12)
				f.machines["a"].Stop()
				f.Evict("a")
				f.route("b", "c")
				send := func(tenth sample.Time) (listed []state.Late) {
					_, before := f.late()
					at := f.t0 + tenth*edgetest.Period
					f.keep("c", log.Entry{
						Turbine: 1, Form: log.Field, Arrived: sample.Now(), Kinds: sample.KindsOf(nacelle.Kind), Span: sample.Span{From: at - 1, To: at},
						Data: log.AppendSection(nil, nacelle.Kind, series.AppendReadings(nil, []series.Reading{{Time: at}})),
					})
					time.Sleep(100 * time.Millisecond)
					f.Read(func(s *state.State) { listed = s.LateAfter(before) })
					return listed
				}
				time.Sleep(100 * time.Millisecond)
				if listed := send(111); len(listed) != 1 || listed[0].Span.From > f.at(11)+edgetest.Period || listed[0].Span.To < f.at(12) {
					t.Errorf("with %q, the first message has %v listed", rule, listed)
				}
				if isRead {
					f.runUntil(17)
					f.fetch(f.span(11, 12))
				}
				if listed := send(112); (len(listed) > 0) != isRead {
					t.Errorf("with %q, the second has %v listed, and it is %t that its time has been read", rule, listed, isRead)
				}
			})
		}
	}
}
