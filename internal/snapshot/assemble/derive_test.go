package assemble_test

import (
	"math"
	"testing"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/snapshot/snapshottest"
)

// sealed is an alert on turbine 2 of three, with every piece and seal.
func sealed(t *testing.T, text, sensor string, dataFrom sample.Time) (*assemble.Scope, store) {
	cat := catalog.Reference(1, 3)
	alert := &records.Alert{Farm: 1, Key: plan.Key{Turbine: 2}, Time: at, DataFrom: dataFrom}
	if sensor != "" {
		alert.Key.Kind, alert.Key.Sensor = snapshottest.Kind(cat, sensor), 1
	}
	scope := assemble.NewScope(alert, snapshottest.Rule(t, cat, 1, text+" | snapshot only power"), cat)
	alert.Seals = snapshottest.Seals(scope, snapshottest.Always, scope.Window.To)
	s := store{}
	for _, g := range scope.Groups() {
		s.add(g.Place, snapshottest.Whole(cat, g.Place, g.Span))
	}
	return scope, s
}

// checkCauses fails unless every range that a derived sample consumed is in the picture.
func checkCauses(t *testing.T, p *assemble.Picture) (derived int) {
	t.Helper()
	seqs := map[assemble.StreamID]map[uint64]bool{}
	reader := p.Reader()
	for _, s := range p.Streams() {
		points, err := reader.Points(nil, s.StreamID)
		if err != nil {
			t.Fatal(err)
		}
		seqs[s.StreamID] = map[uint64]bool{}
		for _, point := range points {
			seqs[s.StreamID][point.Seq] = true
			for _, m := range p.Missing {
				bothRunsAreServed := m.Reason == assemble.SourceRestarted && s.Step == 0
				if m.Covers(s.StreamID) && m.Span.Has(point.Time) && !bothRunsAreServed {
					t.Fatalf("%+v is served, and listed as missing", point)
				}
			}
		}
	}
	for _, s := range p.Streams() {
		if s.Step == 0 {
			continue
		}
		consumed, err := p.Consumed(s.StreamID)
		if err != nil || len(consumed) != len(seqs[s.StreamID]) {
			t.Fatalf("%d lists of ranges for %d samples: %v", len(consumed), len(seqs[s.StreamID]), err)
		}
		for _, ranges := range consumed {
			derived++
			for _, r := range ranges {
				for seq := r.First; seq <= r.Last; seq++ {
					if !seqs[r.Input][seq] {
						t.Fatalf("%+v consumed %+v, which the picture lacks", s.StreamID, r)
					}
				}
			}
		}
	}
	return derived
}

func TestRulesOfEveryShapeComplete(t *testing.T) {
	for text, sensor := range map[string]string{
		"read gearbox temps | group by turbine | rolling mean 10s | alert if above 95":                      "",
		"read gearbox bearing temps | minus gearbox oil temp | rolling mean 5s | warn if above 20":          "gearbox bearing temp",
		"read gearbox bearing temps | rolling mean 3s | rate of change over 5s | alert if above 2°C/min":    "gearbox bearing temp",
		"read gearbox oil temp | rolling mean 5s | compare with farm | warn if above 8":                     "gearbox oil temp",
		"read pitch angles | group by turbine | take spread | critical if above 2":                          "",
		"read gearbox vibration | only while rotor speed above 5 for 2s | rolling rms 1s | warn if above 3": "gearbox vibration",
	} {
		for _, dataFrom := range []sample.Time{0, at - 33*second, at - 4*second} {
			scope, s := sealed(t, text, sensor, dataFrom)
			if p := assembled(t, scope, s); !p.Complete() || checkCauses(t, p) < 300 {
				t.Errorf("%s, from %d: missing %q", text, dataFrom, describe(p.Missing))
			}
		}
	}
}

func TestAMeanIsTheMeanOfWhatItConsumed(t *testing.T) {
	scope, s := sealed(t, "read gearbox temps | group by turbine | rolling mean 10s | alert if above 95", "", 0)
	p := assembled(t, scope, s)
	id := p.Streams()[0].StreamID
	points, _ := p.Reader().Points(nil, id)
	consumed, _ := p.Consumed(id)
	if len(points) != 601 {
		t.Fatalf("%d derived samples, want 601", len(points))
	}
	for i, point := range points {
		var sum, n float64
		for _, r := range consumed[i] {
			for seq := r.First; seq <= r.Last; seq++ {
				sum, n = sum+snapshottest.Value(r.Input.Place(), r.Input.Key.Sensor-1, seq), n+1
			}
		}
		if n != 700 || math.Abs(sum/n-point.Value) > 1e-9 {
			t.Fatalf("sample %d is %v, and its %v causes average %v", i, point.Value, n, sum/n)
		}
	}
}

func TestStepsWithSomethingWrong(t *testing.T) {
	const text = "read gearbox oil temp | rolling mean 5s | compare with farm | warn if above 8"
	oil := func(scope *assemble.Scope, turbine int) assemble.Place {
		return assemble.Place{Farm: 1, Group: sample.Group{Turbine: turbine, Kind: scope.Alert.Key.Kind}}
	}
	for name, story := range map[string]struct {
		spoil func(*assemble.Scope, store)
		want  string
	}{
		"the last step has no seal": {
			func(scope *assemble.Scope, _ store) { scope.Alert.Seals = scope.Alert.Seals[:1] },
			"marker_not_arrived step2/t2 -30000..30000",
		},
		"the last step has only the opening marker": {
			func(scope *assemble.Scope, _ store) {
				scope.Alert.Seals[1] = snapshottest.Seals(scope, snapshottest.Always, at)[1]
			},
			"marker_not_arrived step2/t2 0..30000",
		},
		"the first step has only the opening marker": {
			func(scope *assemble.Scope, _ store) {
				scope.Alert.Seals[0] = snapshottest.Seals(scope, snapshottest.Always, at)[0]
			},
			"cause_missing step2/t2 0..30000; marker_not_arrived step1/t1 0..30000; marker_not_arrived step1/t2 0..30000; marker_not_arrived step1/t3 0..30000",
		},
		"a wrong sum": {
			func(scope *assemble.Scope, _ store) { scope.Alert.Seals[1].Sum++ },
			"seal_mismatch step2/t2 -30000..30000",
		},
		"a value changed on the way": {
			func(scope *assemble.Scope, s store) {
				place, span := oil(scope, 3), scope.Parts[0].Span
				run := snapshottest.Run(scope.Catalog, place, span)
				run.Values[1200] ^= 1
				s[place] = []records.Piece{snapshottest.Piece(place.Group, span, run)}
			},
			"cause_missing step2/t2 -30000..30000; seal_mismatch step1/t1 -33100..30000; seal_mismatch step1/t2 -33100..30000; seal_mismatch step1/t3 -33100..30000",
		},
		"a peer's second is lost": {
			func(scope *assemble.Scope, s store) {
				s[oil(scope, 3)][0].Gaps = []records.Gap{{Span: rel(0, second), Reason: records.CopiesLost}}
			},
			"cause_missing step1/t3 0..9100; cause_missing step2/t2 0..12200; copies_lost 1+1 0..1000",
		},
		"a seal overtakes the samples of a source that is back": {
			func(scope *assemble.Scope, s store) {
				s[oil(scope, 3)][0].Gaps = []records.Gap{{Span: rel(29*second, 30*second), Reason: records.SourceSilent, Open: true}}
			},
			"cause_missing step2/t2 -30000..30000; seal_mismatch step1/t1 -33100..30000; seal_mismatch step1/t2 -33100..30000; " +
				"seal_mismatch step1/t3 -33100..30000; source_silent 1+1 29000..30000",
		},
		"every source falls silent, and the steps go on": {
			func(scope *assemble.Scope, s store) {
				scope.Alert.Seals = snapshottest.Seals(scope, rel(-sample.Hour, 0), scope.Window.To)
				for turbine := 1; turbine <= 3; turbine++ {
					s[oil(scope, turbine)][0].Gaps = []records.Gap{{Span: rel(0, 30*second), Reason: records.SourceSilent}}
				}
			},
			"source_silent 1+1 0..30000; source_silent 1+1 0..30000; source_silent 1+1 0..30000",
		},
	} {
		t.Run(name, func(t *testing.T) {
			scope, s := sealed(t, text, "gearbox oil temp", 0)
			story.spoil(scope, s)
			p := assembled(t, scope, s)
			if got := describe(p.Missing); got != story.want {
				t.Errorf("missing %q, want %q", got, story.want)
			}
			checkCauses(t, p)
		})
	}
}

func TestAnotherSensorsLossSparesTheSteps(t *testing.T) {
	scope, s := sealed(t, "read gearbox bearing temps | rolling mean 10s | alert if above 95", "gearbox bearing temp", 0)
	g := scope.Groups()[0]
	whole := snapshottest.Run(scope.Catalog, g.Place, g.Span)
	var runs []sample.Run
	for sensor := range whole.Sensors {
		run := whole
		run.First, run.Sensors, run.Values = sensor, 1, nil
		for row := range run.Count {
			run.Values = append(run.Values, whole.Values[4*(row*whole.Sensors+sensor):][:4]...)
		}
		if sensor == 4 {
			runs, run = append(runs, run.Clip(rel(-sample.Hour, 0))), run.Clip(rel(second, sample.Hour))
		}
		runs = append(runs, run)
	}
	s[g.Place] = []records.Piece{snapshottest.Piece(g.Group, g.Span, runs...)}
	if got, want := describe(assembled(t, scope, s).Missing), "sequence_gap 5+1 0..1100"; got != want {
		t.Errorf("missing %q, want %q", got, want)
	}
}
