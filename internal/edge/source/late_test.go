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

// A lane moves, and its next message comes late. Only other edges have the sample before that, a little over a step earlier.
func TestANewPrimaryListsAllTheSilenceThatALateMessageEnds(t *testing.T) {
	for _, rule := range withAndWithoutReader {
		story(t, func(f *farm) {
			send := func(at sample.Time) {
				f.keep("c", log.Entry{
					Turbine: 1, Form: log.Field, Arrived: sample.Now(), Kinds: sample.KindsOf(nacelle.Kind), Span: sample.Span{From: at - 1, To: at},
					Data: log.AppendSection(nil, nacelle.Kind, series.AppendReadings(nil, []series.Reading{{Time: at}})),
				})
			}
			f.SetRule(rule)
			f.route(edges...)
			f.streamField(0, 5, 0)
			f.Evict("a")
			f.route(edges...)
			f.streamField(5, 10, 0)
			time.Sleep(120 * time.Millisecond)
			f.readmit("a", edges...)
			held := sample.Now()
			for sample.Now() < f.at(16) {
				time.Sleep(time.Duration(edgetest.Period))
				send(sample.Now())
			}
			silent := holesOf(f.fetch(f.span(9, 11)))
			_, before := f.late()
			send(held)
			f.runUntil(18)
			var late []state.Late
			f.Read(func(s *state.State) { late = s.LateAfter(before) })
			if len(silent) != 1 || len(late) != 1 || late[0].Span.Clip(silent[0]) != silent[0] {
				t.Errorf("with %q, the ledger lists %v, want all of %v", rule, late, silent)
			}
		})
	}
}
