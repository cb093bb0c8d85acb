package scenario

import (
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/record"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// OutageFigures are those of a story in which all of a farm's gateways are cut off. They count from the gateways' return.
type OutageFigures struct {
	OutageAlerts float64 `json:"outage_alerts_s,omitempty"`
	CaughtUp     float64 `json:"caught_up_s,omitempty"`
}

func outageFigures(rec *record.Run, alerts []*record.Alert) (f OutageFigures) {
	i := slices.IndexFunc(rec.Script, func(e sim.Event) bool { return e.Type == sim.Outage && e.Turbine == 0 })
	if i < 0 {
		return f
	}
	back := rec.Script[i].At + rec.Script[i].For
	for _, a := range alerts {
		switch {
		case sample.Time(a.Time) > back:
		case a.AtFarm.IsZero():
			f.OutageAlerts = Never
		default:
			f.OutageAlerts = max(f.OutageAlerts, round((sample.At(a.AtFarm) - back).Seconds()))
		}
	}
	for _, log := range rec.Generators {
		f.CaughtUp = max(f.CaughtUp, caughtUp(log, back))
	}
	return f
}

// caughtUp returns how long after some time a generator first had all but the last moments of every turbine acknowledged.
func caughtUp(log []sim.Record, back sample.Time) float64 {
	const lastMoments = 3 * sample.Second // Sparkplug's pings take over a second.
	for _, line := range log {
		at, oldest := sample.At(line.At), sample.Forever
		for _, through := range line.Acknowledged {
			oldest = min(oldest, sample.At(through))
		}
		if line.Type == sim.Progress && at > back && at-oldest < lastMoments {
			return round((at - back).Seconds())
		}
	}
	return Never
}
