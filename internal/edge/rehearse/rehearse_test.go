package rehearse

import (
	"context"
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/route"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/rule/lang"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

const now = 1000 * sample.Hour

var table = &route.Table{Farm: 1, Catalog: catalog.Reference(1, 90), Since: map[string]sample.Time{"e1": now - 5*sample.Hour}}

// dropped is a farm whose logs have dropped everything, and whose channels are 10 s behind.
func dropped(_ context.Context, _ sample.Group, span sample.Span, _ bool, _ uint64) (series.Stretch, error) {
	span.To = max(span.From, min(span.To, now-10*sample.Second))
	return series.Stretch{Span: span, Holes: []series.Hole{{Span: span, Reason: records.HoldFull}}}, nil
}

func try(t *testing.T, text string, back sample.Time, from int) (*records.Rehearsed, error) {
	condition := lang.Check(text, table.Catalog, nil).Plan.Condition
	return Run(t.Context(), table, new(state.Holds), dropped, &records.Rehearsal{Condition: condition, Catalog: table.Catalog.Version, Span: sample.Span{From: now - back, To: now}, From: from})
}

func TestEveryTurbineIsTriedOnce(t *testing.T) {
	var turbines, answers []int
	for from := 1; from != 0; {
		found := must.Get(try(t, "read gearbox temps | warn if silent for 10s", sample.Hour, from))
		for _, p := range found.Places {
			turbines = append(turbines, p.Turbine)
			if want := (sample.Span{From: now - sample.Hour, To: now - 10*sample.Second}); p.Span != want || p.Input != 0 || p.Alerts != 0 {
				t.Fatalf("samples that the farm has dropped gave %+v", p)
			}
		}
		from, answers = found.Next, append(answers, from)
	}
	if len(answers) < 2 || len(turbines) != 90 || !slices.IsSorted(turbines) || len(slices.Compact(turbines)) != 90 {
		t.Errorf("answers from %v had the turbines %v", answers, turbines)
	}
}

func TestSpanIsCutToTheWorkAndTheFarmsAge(t *testing.T) {
	across := must.Get(try(t, "read power | group by farm | take total | alert if below 1 MW", sample.Hour, 0))
	if span := across.Places[0].Span; len(across.Places) != 1 || span.Len() > 15*sample.Minute || span.Len() < sample.Minute {
		t.Errorf("across the farm, got %+v", across)
	}
	one := must.Get(try(t, "read power | only turbines 3 | alert if below 1 kW", 24*sample.Hour, 0))
	if from := one.Places[0].Span.From; from != now-5*sample.Hour {
		t.Errorf("it went back %v s", (now - from).Seconds())
	}
	if _, err := try(t, "read power | rolling mean 1 hour | group by farm | take total | alert if below 1 MW", sample.Hour, 0); !errors.Is(err, ErrTooLarge) {
		t.Errorf("a huge rule gave %v", err)
	}
}

// highUntil is a farm whose sensors read 100 at 10 Hz until a time, and 0 afterwards.
func highUntil(end sample.Time) Fetch {
	const step = 100 * sample.Millisecond
	return func(_ context.Context, g sample.Group, span sample.Span, _ bool, _ uint64) (series.Stretch, error) {
		first := span.From/step + 1
		run := sample.Run{Kind: g.Kind, Sensors: 1, Seq: uint64(first), Start: first * step, Step: step}
		for at := run.Start; at <= span.To; at += step {
			var value float32
			if at < end {
				value = 100
			}
			run.Values = binary.LittleEndian.AppendUint32(run.Values, math.Float32bits(value))
			run.Count++
		}
		return series.Stretch{Span: span, Runs: run.Append(nil)}, nil
	}
}

func TestAFaultFromBeforeTheSpanIsToldOf(t *testing.T) {
	condition := lang.Check("read gearbox oil temp | only turbines 3 | alert if above 95 for 10s | clear below 90", table.Catalog, nil).Plan.Condition
	ask := &records.Rehearsal{Condition: condition, Catalog: table.Catalog.Version, Span: sample.Span{From: now - sample.Minute, To: now}}
	for end, want := range map[sample.Time]int{sample.Forever: 1, now - 30*sample.Second: 1, now - 2*sample.Minute: 0} {
		if got := must.Get(Run(t.Context(), table, new(state.Holds), highUntil(end), ask)).Places[0]; got.Active != want || got.Alerts != 0 {
			t.Errorf("a fault that ends at %v gave %+v, want %d active", end, got, want)
		}
	}
}

func TestFewerTurbinesAreAdvisedOnlyWhereTheyHelp(t *testing.T) {
	for text, helps := range map[string]bool{
		"read all sensors | group by turbine | alert if silent for 10s":                       false,
		"read all sensors | only turbines 1 | group by farm | alert if silent for 10s":        false,
		"read power | rolling mean 1 hour | group by farm | take total | alert if below 1 MW": true,
	} {
		if _, err := try(t, text, sample.Hour, 0); !errors.Is(err, ErrTooLarge) || strings.Contains(err.Error(), "only turbines") != helps {
			t.Errorf("%s: got %v", text, err)
		}
	}
}

func TestAHoldLongerThanTheDataIsNotTested(t *testing.T) {
	young := &route.Table{Farm: 1, Catalog: table.Catalog, Since: map[string]sample.Time{"e1": now - 5*sample.Minute}}
	lastMinutes := func(ctx context.Context, g sample.Group, span sample.Span, heard bool, seen uint64) (series.Stretch, error) {
		if span.From < now-5*sample.Minute {
			return dropped(ctx, g, span, heard, seen)
		}
		return highUntil(0)(ctx, g, span, heard, seen)
	}
	for test, want := range map[string]bool{
		"alert if above 95 for 2 min": true, "alert if above 95 for 30 min": false, "warn if above 90 for 30 min | alert if above 95": true,
		"alert if silent for 2 min": true, "alert if silent for 30 min": false,
	} {
		condition := lang.Check("read gearbox oil temp | only turbines 3 | "+test, table.Catalog, nil).Plan.Condition
		ask := &records.Rehearsal{Condition: condition, Catalog: table.Catalog.Version, Span: sample.Span{From: now - sample.Minute, To: now}}
		for _, farm := range []*route.Table{young, table} {
			if got := must.Get(Run(t.Context(), farm, new(state.Holds), lastMinutes, ask)).Places[0]; got.Tested != want {
				t.Errorf("%s: got %+v", test, got)
			}
		}
	}
}

func TestOnlyTheGoodSamplesOfARulesOwnSensorsAreItsInput(t *testing.T) {
	// The first sensor goes on. After 5 s, the second stops, and the third turns bad.
	fetch := func(ctx context.Context, g sample.Group, span sample.Span, _ bool, _ uint64) (series.Stretch, error) {
		stretch := must.Get(highUntil(0)(ctx, g, span, false, 0))
		for run := range sample.Runs(slices.Clone(stretch.Runs)) {
			brief, rest := run.Clip(sample.Span{From: now - 60*sample.Second, To: now - 55*sample.Second}), run.Clip(sample.Span{From: now - 55*sample.Second, To: now})
			rest.Quality = slices.Repeat([]byte{byte(sample.Bad)}, rest.Count)
			for i, r := range []sample.Run{brief, brief, rest} {
				if r.First = min(i+1, 2); r.Count > 0 {
					stretch.Runs = r.Append(stretch.Runs)
				}
			}
		}
		return stretch, nil
	}
	for sensor, want := range map[string]float64{"1": 60, "2": 8, "3": 5} {
		condition := lang.Check("read gearbox bearing temp "+sensor+" | only turbines 3 | alert if above 95 for 20s", table.Catalog, nil).Plan.Condition
		ask := &records.Rehearsal{Condition: condition, Catalog: table.Catalog.Version, Span: sample.Span{From: now - sample.Minute, To: now}}
		if got := must.Get(Run(t.Context(), table, new(state.Holds), fetch, ask)).Places[0]; math.Round(60*got.Input) != want || got.Tested != (want == 60) {
			t.Errorf("sensor %s: got %+v, want %v s of input", sensor, got, want)
		}
	}
}
