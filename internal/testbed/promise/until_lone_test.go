package promise_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/record"
	"github.com/windsnap/windsnap/internal/testbed/story"
)

// leaveCrossing ends a run with a second of an alert's samples missing for some reason. The alert is of some class.
func (f forgery) leaveCrossing(class story.Class, untilLone bool, reason string, isOpen bool) {
	f.loseInBlackout("lone", 7*second, second)
	f.Run.Faults, f.Run.UntilLone = nil, untilLone
	f.pictures("lone", func(p *api.Picture) { p.Missing[0].Reason, p.Missing[0].Open = reason, isOpen })
	for _, s := range f.sightings("lone") {
		if s.Alert.Revision == 0 {
			s.Alert.State = api.Collecting
			if s.Alert.Snapshot == "" {
				s.Alert.State = api.Pending
			}
		}
	}
	f.pictures("lone", func(p *api.Picture) { p.Revisions[0].State = api.Partial })
	f.downloads("lone", func(d *samples) {
		if d.Snapshot != nil {
			d.Snapshot.State = api.Collecting
		}
	})
	a := f.alert("lone")
	f.Run.Story.Alerts = []story.Alert{{
		Rule: "lone", Farm: 1, Turbine: a.Turbine, Kind: f.Run.Story.Catalog().Kinds[a.Kind].Name, Sensor: a.Sensor,
		At: sample.Time(a.Time) - sample.At(f.Run.Origin), Outcome: story.Complete,
	}}
	f.Run.Ended = f.Run.Ended.Add(time.Minute)
	f.Run.Rules[slices.IndexFunc(f.Run.Rules, func(r record.Rule) bool { return r.Name == "lone" })].Class = class
}

func TestARunThatEndsWithItsLonePicturesExcusesOnlyOthersThatAreCrossing(t *testing.T) {
	for _, try := range []struct {
		class             story.Class
		reason            string
		untilLone, isOpen bool
		isRight           bool
	}{
		{story.WholeFarm, "not_arrived", true, true, true},
		{story.WholeFarm, "not_arrived", false, true, false},
		{story.WholeFarm, "not_arrived", true, false, false},
		{story.WholeFarm, "marker_not_arrived", true, true, false},
		{story.Single, "not_arrived", true, true, false},
	} {
		found := fmt.Sprint(violationsAfter(t, func(f forgery) { f.leaveCrossing(try.class, try.untilLone, try.reason, try.isOpen) }))
		isCaught := strings.Contains(found, "which its story does not allow") && strings.Contains(found, "which nothing in the run makes true")
		if try.isRight && found != "[]" || !try.isRight && !isCaught {
			t.Errorf("%+v: %s", try, found)
		}
	}
}
