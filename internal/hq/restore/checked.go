package restore

import (
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Checked returns the last restart that a farm's health shows of as many edges as NotePutBack needs, or zero.
func Checked(health *records.Health) sample.Time {
	restarts := make([]sample.Time, max(1, len(health.Edges)))
	for i, edge := range health.Edges {
		if edge.Log != nil {
			restarts[i] = edge.Log.Born
			for _, stop := range edge.Log.Stops {
				restarts[i] = max(restarts[i], stop.To)
			}
		}
	}
	slices.Sort(restarts)
	return restarts[max(0, len(restarts)-2)]
}
