package assemble_test

import (
	"testing"

	"github.com/windsnap/windsnap/internal/rule/stage"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/snapshot/snapshottest"
)

func TestAPeersGapTakesNoDerivedSampleThatTheRuleMadeWithoutIt(t *testing.T) {
	for ruleHadThem, want := range map[bool]string{
		false: "sequence_gap 1+1 -2000..8100",
		true:  "cause_missing step1/t3 -2000..16200; cause_missing step2/t2 -2000..19300; sequence_gap 1+1 -2000..8100",
	} {
		scope, s := sealed(t, "read gearbox oil temp | rolling mean 5s | compare with farm | warn if above 8", "gearbox oil temp", 0)
		a, span := scope.Alert, scope.Parts[0].Span
		runsOf := func(g sample.Group) []sample.Run {
			run := snapshottest.Run(scope.Catalog, assemble.Place{Farm: 1, Group: g}, span)
			if g.Turbine != 3 {
				return []sample.Run{run}
			}
			return []sample.Run{run.Clip(rel(-sample.Hour, -2*second)), run.Clip(rel(8*second, sample.Hour))}
		}
		peer := assemble.Place{Farm: 1, Group: sample.Group{Turbine: 3, Kind: a.Key.Kind}}
		s[peer] = []records.Piece{snapshottest.Piece(peer.Group, span, runsOf(peer.Group)...)}
		read := func(g sample.Group) (data []byte) {
			for _, r := range runsOf(g) {
				data = r.Append(data)
			}
			return data
		}
		for step, streams := range stage.Recompute(&scope.Rule.Plan.Condition, scope.Catalog, 1, a.Key, scope.Window, 0, read, nil) {
			if !ruleHadThem {
				a.Seals[step].Sum = stage.Sum(streams)
			}
		}
		p := assembled(t, scope, s)
		if got := describe(p.Missing); got != want {
			t.Errorf("missing %q, want %q", got, want)
		}
		checkCauses(t, p)
		// A record that serves the tested value says so if that is not the alert's.
		a.Value, a.Standing, a.Rev = -1000, records.Withdrawn, 1
		if _, isShown := assembled(t, scope, s).Recomputed(); isShown == ruleHadThem {
			t.Errorf("where the rule had those samples (%v), the recomputed value is shown: %v", ruleHadThem, isShown)
		}
	}
}
