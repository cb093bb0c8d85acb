package check

import (
	"encoding/json"
	"slices"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/audit/record"
)

// checkWithout wants each hole that an alert finally names to be one in the samples that the farm took (promise 8).
// A value that reports on change can be unknown with no sample missing, and a silence goes by arrivals, so those are not judged.
func (j *judge) checkWithout(a *alert) {
	if a.Without == "" || !a.Confirmed() || j.rules[a.Rule].Silent > 0 {
		return
	}
	var holes []api.Skip
	if err := json.Unmarshal([]byte(a.Without), &holes); err != nil {
		j.blame(8, "false-without", a, "it can't be read: %v", err)
	}
	for _, hole := range holes {
		after, through := record.Time(hole.After), record.Time(hole.Through)
		sent := within(j.sentOn(api.Stream{Key: api.Key{Turbine: hole.Turbine, Kind: hole.Kind, Sensor: 1}}), after, through)
		if j.kindByID[hole.Kind].OnChange || hole.Unsure != "" || !slices.ContainsFunc(sent, (*sentSample).taken) {
			continue
		}
		if !j.sourceHadHole(hole.Turbine, after, through) {
			j.blame(8, "false-without", a, "it names turbine %d from %s to %s, of which the farm took all", hole.Turbine, j.clock(after), j.clock(through))
		}
	}
}
