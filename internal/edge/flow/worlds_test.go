package flow

import (
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Each test plays two worlds, which give the task the same input until a hole is filled.

func TestAnAlertStaysActiveWhileWhatCouldProlongItIsOutOfReach(t *testing.T) {
	for _, isProlonged := range []bool{false, true} {
		story(t, "read nacelle temp | rolling max 30s | alert if above 70", func(f *farm) {
			f.heatUp(1, 40, 41)
			if isProlonged {
				f.heatUp(1, 65, 66)
			}
			f.lack(1, series.Hole{Span: f.span(60, 70), Reason: records.EdgesAway, Open: true})
			f.runUntil(90)
			if f.want(life{confirmed})[0].Cleared != 0 {
				f.t.Error("it has given an all-clear that it can't know")
			}
			f.replay(1, 60, 70)
			f.runUntil(130)
			if cleared := f.want(life{confirmed})[0].Cleared; cleared == 0 || (cleared > f.at(90)) != isProlonged {
				f.t.Errorf("prolonged is %t, and it ends at %v s", isProlonged, (cleared - f.t0).Seconds())
			}
		})
	}
}

func TestTwoAlertsThatMayBeOneEpisodeAreProvisionalUntilThatIsKnown(t *testing.T) {
	for _, began := range []sample.Time{10, 25} {
		story(t, average, func(f *farm) {
			f.cutOff(1, 5, 28)
			f.cutOff(2, 5, 40)
			f.heatUp(1, began, 200)
			f.heatUp(2, began, 200)
			f.runUntil(35)
			f.cutOff(1, 5, 25)
			f.list(1, 25, 28)
			f.runUntil(37)
			for _, alert := range f.want(life{provisional}, life{provisional}) {
				if len(alert.Without) == 0 {
					f.t.Error("an alert doesn't say what it lacks")
				}
			}
			f.runUntil(41)
			f.replay(1, 5, 25)
			f.replay(2, 5, 40)
			f.runUntil(50)
			left := slices.DeleteFunc(f.alerts(), func(a *state.Alert) bool { return a.Standing == records.Withdrawn })
			if len(left) != 1 || left[0].Standing != records.Confirmed || !f.span(began, began+1).Has(left[0].Time) {
				f.t.Errorf("of a fault from %d s, the alerts are %+v", began, left)
			}
		})
	}
}
