package course

import (
	"testing"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/edgetest"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/rule/lang"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// The farm loses its power just after an alert, and is back long after its window.
func TestAnAlertIsFollowedOnlyOnceItIsKnownToOutlastItsWindow(t *testing.T) {
	const t0 = 1_000_000 * second
	farm := state.New(1)
	apply := func(at sample.Time, c state.Command) {
		c.Now, c.Logic = t0+at, state.Logic6
		farm.Apply(farm.Index+1, &c)
	}
	progress := func(through sample.Time, found ...state.Finding) state.Command {
		waiver := &state.Waiver{Through: t0 + through, Seen: farm.Index}
		return state.Command{Progress: &state.Progress{Edge: "a", As: farm.View.Edges["a"], RoutingAt: farm.RoutingAt, Findings: found, Usual: waiver}}
	}
	apply(0, state.Command{
		View:   &state.ViewChange{Edges: map[string]state.Member{"a": edgetest.Live("a")}, Incarnation: "x"},
		Config: &records.Config{Version: 1, Catalog: catalog.Reference(1, 1)},
	})
	apply(0, state.Command{Config: edgetest.NextConfig(farm, "read nacelle temp | alert if above 70"), Follows: true})
	apply(10*second, progress(10*second, state.Finding{
		Slot: state.Slot{Line: 1, Turbine: 1}, Key: plan.Key{Turbine: 1, Kind: edgetest.NacelleTemp, Sensor: 1},
		Severity: plan.Alert, Time: t0 + 10*second, Value: 71, Standing: records.Confirmed,
	}))
	for want, through := range []sample.Time{15 * second, 45 * second} {
		apply(100*second, progress(through))
		if got := unopened(farm, t0+100*second); len(got) != want {
			t.Errorf("judged through %v s, %d alerts need a course", through.Seconds(), len(got))
		}
	}
}

func TestAFaultThatOutlastsItsOnlyWithinIsGivenNoEnd(t *testing.T) {
	cond := lang.Check("read rotor speed | only within 50s after power below 100 | critical if above 17", catalog.Reference(1, 1), nil).Plan.Condition
	for back, want := range map[sample.Time]bool{40 * second: true, 46 * second: false, 60 * second: false} {
		curve := records.Curve{Span: sample.Span{To: 50 * second}, Step: second}
		for at := second; at <= curve.Span.To; at += second {
			value := map[bool]float64{true: 20, false: 12}[at < back]
			curve.Points, curve.Latest = append(curve.Points, records.Point{At: at, Low: value, High: value}), records.TestedValue{Time: at, Value: value}
		}
		alert := &state.Alert{Alert: records.Alert{Severity: plan.Critical, Time: second, Cleared: curve.Span.To}, Course: &records.Course{Curve: curve}}
		if got := cameBack(alert, &cond, alert.Cleared-cond.Clear.For); got != want {
			t.Errorf("with the value back at %v s, it has an end at 40 s: %v", back.Seconds(), got)
		}
	}
}
