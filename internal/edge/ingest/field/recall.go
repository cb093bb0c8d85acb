package field

import (
	"cmp"
	"context"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/dating"
	"github.com/windsnap/windsnap/internal/edge/lastvalue"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// A gateway may change edges as its clock steps back, or before its heartbeats have proved that. Only the logs then have both sides of the step.

// recall is for heartbeats that have just shown a steady lag. It finds whether they went back, and the changes that have come since.
// It needs the turbine's lock, and lets go of that meanwhile.
func (t *turbine) recall(w *Write, p *Part, o *origin) {
	pulse := &o.pulse
	since, lag := pulse.since, pulse.lag
	pulse.recalled = since
	kinds := slices.DeleteFunc(slices.Clone(p.index.cat.Models[p.entry.Model].Kinds), func(kind sample.KindID) bool { return !w.index.cat.Kinds[kind].OnChange })
	if len(kinds) == 0 {
		return
	}
	asksOrder := !pulse.wentBack && !w.declared.IsTwin // A twin's leg may lag behind the other.

	t.mu.Unlock()
	ctx, cancel := context.WithTimeout(context.Background(), lookPatience)
	defer cancel()
	look := func(span sample.Span, arrived bool) []log.Entry {
		return t.sink.Gather(ctx, log.Query{Turbine: t.id, Kinds: sample.KindsOf(kinds...), Span: span, Arrived: arrived})
	}
	lately := look(sample.Span{From: since - dating.StepProvedWithin, To: w.Arrived}, true)
	var prompt, latest sample.Span // The last heartbeats to come on time before these, and the last of all.
	for _, latest = range series.PromptBeats(lately, kinds[0], o.Origin) {
		if latest.From < since-1 {
			prompt = latest
		}
	}
	stamps := sample.Span{From: since - lag, To: w.Arrived - lag}
	wentBack := asksOrder && prompt.Len() >= series.AliveGap && stamps.To < prompt.To-tolerance && latest.To < since+series.AliveGap
	if wentBack && lag <= dating.FarBack { // They may be the backlog of a pause.
		wentBack = series.PromptBeats(look(sample.Span{From: stamps.From - longestFlush, To: stamps.To + longestFlush}, false), kinds[0], o.Origin).Covers(stamps)
	}
	t.mu.Lock()

	if pulse.since != since {
		return
	}
	pulse.wentBack = pulse.wentBack || wentBack
	stepped := min(since, cmp.Or(prompt.To, since)) - series.AliveGap // Until they are steady, those after it may count at their arrival.
	for _, kind := range kinds {
		series.EachChange(lately, kind, func(r *series.Reading, arrived sample.Time) {
			isIts := r.Gateway == o.Gateway && (o.Source == 0 || r.Source == o.Source)
			if isIts && (r.Traits&lastvalue.Unguided != 0 || arrived >= stepped) {
				pulse.await(records.SensorOf(kind, r.Sensor), r.Time, arrived)
			}
		})
	}
}
