package field

import (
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
	asksOrder := !pulse.wentBack

	t.mu.Unlock()
	ctx, cancel := context.WithTimeout(context.Background(), lookPatience)
	defer cancel()
	look := func(span sample.Span, arrived bool) []log.Entry {
		return t.sink.Gather(ctx, log.Query{Turbine: t.id, Kinds: sample.KindsOf(kinds...), Span: span, Arrived: arrived})
	}
	lately := look(sample.Span{From: since - dating.StepProvedWithin, To: w.Arrived}, true)
	beats := series.LoggedBeats(lately, kinds[0], o.Origin, w.leg, lag)
	began, wentBack := replay(beats, since, lag, !hasReversed(lately, kinds, o.Origin, lag))
	if w.declared.IsTwin && (w.leg == 0 || areOfTwoLegs(beats)) { // One may lag behind the other.
		wentBack = false
	}
	if first := began - lag; wentBack && asksOrder && lag <= dating.FarBack { // They may be the backlog of a pause.
		had := look(sample.Span{From: first - longestFlush, To: first + longestFlush}, false)
		wentBack = series.PromptBeats(had, kinds[0], o.Origin).Covers(instant(first))
	}
	t.mu.Lock()

	if pulse.since != since {
		return
	}
	pulse.wentBack = pulse.wentBack || wentBack
	stepped := began
	for _, b := range beats {
		if b.Arrived < began {
			stepped = b.Arrived
		}
	}
	stepped -= series.AliveGap
	for _, kind := range kinds {
		series.EachChange(lately, kind, func(r *series.Reading, arrived sample.Time) {
			if isOf(r, o.Origin) && (r.Traits&lastvalue.Unguided != 0 || arrived >= stepped) {
				pulse.await(records.SensorOf(kind, r.Sensor), r.Time, arrived)
			}
		})
	}
}

// replay hears logged heartbeats as one edge would have. It returns when they began to have a lag that they have kept here since some time, and whether they went back then.
func replay(beats []series.Beats, since, lag sample.Time, mayBeResent bool) (began sample.Time, wentBack bool) {
	const deepestResend = series.AliveGap + tolerance
	var heard pulse
	for i, b := range beats {
		was := heard
		heard.hear(b.Stamps, b.Arrived)
		if heard.since == was.since || !heard.wentBack || !mayBeResent {
			continue
		}
		// A gateway that changes edges sends again what the last has not answered.
		isResent := func(old series.Beats) bool { return old.Taker != b.Taker && old.Stamps.Has(b.Stamps.To) }
		heard.wentBack = was.newest-b.Stamps.To > deepestResend || !slices.ContainsFunc(beats[:i], isResent)
	}
	if heard.since == 0 || heard.since > since+sample.Second || !dating.OnTime(heard.lag, lag) {
		return since, false
	}
	return heard.since, heard.wentBack
}

func isOf(r *series.Reading, o lastvalue.Origin) bool {
	return r.Gateway == o.Gateway && (o.Source == 0 || r.Source == o.Source)
}

// hasReversed reports whether a new change with some lag lies before one of its sensor that came on time. No resend has such a one.
func hasReversed(entries []log.Entry, kinds []sample.KindID, o lastvalue.Origin, lag sample.Time) (has bool) {
	stamps, prompt := map[records.SensorID][]sample.Time{}, map[records.SensorID]sample.Time{}
	for _, kind := range kinds {
		series.EachChange(entries, kind, func(r *series.Reading, arrived sample.Time) {
			if !isOf(r, o) {
				return
			}
			sensor := records.SensorOf(kind, r.Sensor)
			has = has || r.Time < prompt[sensor] && dating.OnTime(arrived-r.Time, lag) && !slices.Contains(stamps[sensor], r.Time)
			if stamps[sensor] = append(stamps[sensor], r.Time); dating.OnTime(arrived-r.Time, 0) {
				prompt[sensor] = max(prompt[sensor], r.Time)
			}
		})
	}
	return has
}

// areOfTwoLegs reports whether two edges have had one heartbeat on time, as when a twin's legs share a name.
func areOfTwoLegs(beats []series.Beats) bool {
	takers := map[sample.Time]uint64{}
	for _, b := range beats {
		if !dating.OnTime(b.Arrived-b.Stamps.To, 0) {
			continue
		}
		if other, isHad := takers[b.Stamps.To]; isHad && other != b.Taker {
			return true
		}
		takers[b.Stamps.To] = b.Taker
	}
	return false
}
