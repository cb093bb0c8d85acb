package scenario

import (
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/launch"
	"github.com/windsnap/windsnap/internal/testbed/promise"
	"github.com/windsnap/windsnap/internal/testbed/record"
	"github.com/windsnap/windsnap/internal/testbed/sim"
	"github.com/windsnap/windsnap/internal/testbed/story"
)

// RecoveryFigures are of a farm that falls behind, because its gateways are cut off together, or its edges are short of processor time or lose their power.
// The times count from the end of that.
type RecoveryFigures struct {
	OutageAlerts float64  `json:"outage_alerts_s,omitempty"`
	CaughtUp     float64  `json:"caught_up_s,omitempty"`
	CalmAgain    float64  `json:"calm_again_s,omitempty"`
	TakenShare   *float64 `json:"taken_share,omitempty"`
	RationUsed   float64  `json:"ration_used,omitempty"`
	EdgesDropped int      `json:"edges_dropped"`
}

func recoveryFigures(rec *record.Run, model *sim.Model, alerts []*record.Alert) (f RecoveryFigures) {
	f.EdgesDropped = edgesDropped(rec)
	back := setback(rec).To
	if back == 0 {
		return f
	}
	if i := slices.IndexFunc(rec.Faults, func(f record.Fault) bool { return f.Type == story.Starve }); i >= 0 {
		f.TakenShare = new(takenShare(rec, model, sample.Span{From: sample.At(rec.Faults[i].From), To: back}))
	}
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

// setback returns the time from the first of those causes until the last has ended. It is zero if the run has none.
func setback(rec *record.Run) sample.Span {
	var causes sample.Spans
	for _, e := range rec.Script {
		if e.Type == sim.Outage && (e.Turbine == 0 || rec.Story.BacklogWithin > 0) {
			causes = causes.Add(sample.Span{From: e.At, To: e.At + e.For})
		}
	}
	for _, f := range rec.Faults {
		if (f.Type == story.Starve || f.Type == story.Overload || f.Type == story.Blackout) && !f.To.IsZero() {
			causes = causes.Add(sample.Span{From: sample.At(f.From), To: sample.At(f.To)})
		}
	}
	if len(causes) == 0 {
		return sample.Span{}
	}
	return sample.Span{From: causes[0].From, To: causes[len(causes)-1].To}
}

// calmAgain returns how long after a setback the edges last used over 1.5 times the cores that they did before it, in steps of 5 s.
func calmAgain(rec *record.Run, l *launch.Layout, readings []launch.Reading) float64 {
	const step = 5 * sample.Second
	trouble, cpu := setback(rec), map[string]counter{}
	if trouble.Empty() {
		return 0
	}
	for _, r := range readings {
		if l.Node(r.Node).Role == launch.Edge {
			cpu[r.Node] = append(cpu[r.Node], point{sample.At(r.At), r.CPU})
		}
	}
	cores := func(span sample.Span) (used float64) {
		for _, c := range cpu {
			used += c.during(span)
		}
		return ratio(used, span.Len().Seconds())
	}
	calm, after, isBusy := cores(sample.Span{From: sample.At(rec.Origin), To: trouble.From}), 0., false
	for at := trouble.To + step; at <= sample.At(rec.Ended); at += step {
		if isBusy = cores(sample.Span{From: at - step, To: at}) > 1.5*calm; isBusy {
			after = (at - trouble.To).Seconds()
		}
	}
	if isBusy {
		return Never
	}
	return after
}

// caughtUp returns how long after some time a generator first had all but the last moments of every turbine acknowledged.
func caughtUp(log []sim.Record, back sample.Time) float64 {
	for _, line := range log {
		at, oldest := sample.At(line.At), sample.Forever
		for _, through := range line.Acknowledged {
			oldest = min(oldest, sample.At(through))
		}
		if line.Type == sim.Progress && at > back && at-oldest < promise.NearlyLive {
			return round((at - back).Seconds())
		}
	}
	return Never
}

// takenShare returns the part of a span's periodic samples that the gateways had logged as acknowledged by its end.
func takenShare(rec *record.Run, model *sim.Model, span sample.Span) float64 {
	var taken, made float64
	for _, log := range rec.Generators {
		var last sim.Record
		for _, line := range log {
			if line.Type == sim.Progress && sample.At(line.At) <= span.To {
				last = line
			}
		}
		for _, g := range last.Gateways {
			rate := sampleRate(model, model.Turbine(last.Farm, g.Turbine), g.Gateway)
			made += rate * span.Len().Seconds()
			if !g.Acknowledged.IsZero() {
				taken += rate * span.Clip(sample.Span{To: sample.At(g.Acknowledged)}).Len().Seconds()
			}
		}
	}
	return ratio(taken, made)
}

// sampleRate returns how many periodic samples one of a turbine's gateways sends in a second.
func sampleRate(model *sim.Model, t *sim.Turbine, gateway int) (rate float64) {
	for _, id := range t.Kinds() {
		if kind := &model.Catalog().Kinds[id]; !kind.OnChange && model.Wiring().Gateway(kind.Component) == gateway {
			rate += float64(kind.Count) / t.Step(id).Seconds()
		}
	}
	return rate
}

// edgesDropped counts those that headquarters showed as not live, at any time after the origin.
func edgesDropped(rec *record.Run) int {
	var names []string
	for _, h := range rec.Health {
		if h.At.After(rec.Origin) {
			names = append(names, h.Away...)
		}
	}
	slices.Sort(names)
	return len(slices.Compact(names))
}
