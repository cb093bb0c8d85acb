package state_test

import (
	"testing"

	"github.com/windsnap/windsnap/internal/edge/edgetest"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
)

// A rule reads two kinds of a turbine. One comes 2.05 s late from 0 to 100 s, and then its edge restarts. The other's lag, and whether that is a delay, vary with time.
func TestADelayIsAmbiguousOnlyBesideAnotherLag(t *testing.T) {
	const (
		slipRingTemp sample.KindID = 19
		lag                        = 2050 * sample.Millisecond
		never                      = sample.Hour
	)
	for name, c := range map[string]struct {
		// It has the same delay until it changes. It then has another lag, unless it is not heard.
		changes, then sample.Time
		isUnheard     bool
		want          bool
	}{
		"the same throughout":          {changes: never},
		"measured afresh":              {changes: 97 * second, then: lag},
		"measured afresh, long before": {changes: 55 * second, then: lag},
		"just too short to count":      {then: 1990 * sample.Millisecond},
		"its edge has stopped sooner":  {changes: 98 * second, isUnheard: true},
		"on time":                      {want: true},
		"a second late":                {then: second, want: true},
		"put right just before":        {changes: 95 * second, want: true},
		"not heard for a minute":       {changes: 40 * second, isUnheard: true, want: true},
	} {
		t.Run(name, func(t *testing.T) {
			l := newLedger(t, "read nacelle temp, slip ring temp | group by turbine | critical if above 80", "a", "b")
			report := func(edge string, kind sample.KindID, lag sample.Time, came sample.Span, isLate, isHeard bool) {
				r, d := &state.Report{Edge: edge}, state.Delay{Turbine: 1, Kinds: sample.KindsOf(kind), Lag: lag, Dated: between(came.From-lag, came.To-lag)}
				if isLate && came.Len() >= 10*second {
					r.Delays = []state.Delay{d}
				}
				if isHeard && l.LaggedTurbines()[1] {
					r.Lags = []state.Delay{d}
				}
				l.apply(came.To, state.Command{Report: r})
			}
			for at := second; at <= 100*second; at += second {
				report("a", slipRingTemp, lag, sample.Span{To: at}, true, true)
				if at < c.changes {
					report("b", edgetest.NacelleTemp, lag, sample.Span{To: at}, true, true)
				} else {
					report("b", edgetest.NacelleTemp, c.then, sample.Span{From: c.changes, To: at}, c.then == lag, !c.isUnheard)
				}
			}
			l.apply(105*second, state.Command{Report: &state.Report{Edge: "a"}})
			got := l.AmbiguousByRule()[1]
			if c.want != (got != nil) || c.want && !got[0].Span.Has(t0+c.changes) {
				t.Errorf("it lists %v", got)
			}
			if l.apply(5*sample.Minute, state.Command{Report: &state.Report{Edge: "b"}}); len(l.Lags) > 0 {
				t.Errorf("it still keeps %v", l.Lags)
			}
		})
	}
}
