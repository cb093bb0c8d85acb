package assemble_test

import (
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

func TestOnlyAGapThatBearsOnTheValueKeepsItFromBeingChecked(t *testing.T) {
	const text = "read gearbox oil temp | compare with farm | warn if above 8"
	for _, standing := range []records.Standing{records.Withdrawn, records.Confirmed} {
		for end := -28 * second; end <= 0; end += second {
			scope, s := sealed(t, text, "gearbox oil temp", 0)
			scope.Alert.Standing, scope.Alert.Value = standing, 1e6
			peer := assemble.Place{Farm: 1, Group: sample.Group{Turbine: 3, Kind: scope.Alert.Key.Kind}}
			s[peer][0].Gaps = []records.Gap{{Span: rel(end-second, end), Reason: records.HoldFull}}
			p := assembled(t, scope, s)

			_, checked := p.Recomputed()
			mismatch := slices.ContainsFunc(p.Missing, func(m assemble.Missing) bool { return m.Reason == assemble.ValueMismatch })
			isOld, bears := end < -7*second, end > -scope.Rule.Plan.LookBack()
			if isOld && !checked || bears && checked {
				t.Errorf("%s, with a gap that ends at %d s: the value was checked: %v", standing, end/second, checked)
			}
			if mismatch != (checked && standing == records.Confirmed) {
				t.Errorf("%s, with a gap that ends at %d s: missing %q", standing, end/second, describe(p.Missing))
			}
		}
	}
}

// The samples from 1 ns before the alert have yet to come, and none is due in that nanosecond.
func TestACheckThatWasSkippedHasNotPassed(t *testing.T) {
	for _, standing := range []records.Standing{records.Withdrawn, records.Confirmed} {
		scope, s := sealed(t, "read gearbox oil temp | warn if above 8", "gearbox oil temp", 0)
		scope.Alert.Standing, scope.Alert.Value = standing, 1e6
		id := assemble.StreamID{Farm: 1, Key: scope.Alert.Key}
		early := &assemble.Sheet{Holes: []assemble.Hole{{
			Missing:  assemble.Missing{StreamID: id, Streams: 1, Span: rel(-1, 61*ms), Reason: assemble.NotArrived, Open: true},
			Test:     assemble.Test{After: at + 60*ms, Before: at + 61*ms, Since: -sample.Forever},
			Unfilled: true,
		}}}
		d, err := assemble.Derive(scope, early, func(place assemble.Place) ([]byte, error) {
			return assemble.ReadRuns(s.source(), place, scope.DerivedFrom(), early.Choice(place))
		})
		if err != nil || scope.IsWhole(d, early) {
			t.Errorf("a %s alert's wrong value has passed: %+v, %v", standing, d, err)
		}
	}
}
