package field

import (
	"context"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
)

// A will has the farm's time, and a report its gateway's, so the next connection's report may be dated before the will.
// It was sent after it all the same. If it is on time, it is dated on arrival. If not, it may as well be a backlog, and
// keeps its time: the will then stays where it is, but no longer says what the value is now.

// formerWill is an earlier connection's, which this one has yet to replace.
type formerWill struct {
	series.Will
	// last is the latest change that has been put after it, if any.
	last    series.Reading
	doubted bool
}

// outranks reports whether a farm time is too early to replace it, or the changes that have been put after it.
func (f *formerWill) outranks(t sample.Time) bool { return t <= max(f.Farm(), f.last.Farm()) }

// samplesIn returns a part's samples of the sensor.
func (one *willed) samplesIn(p *Part) (samples []*series.Reading) {
	if one.id != p.entry.ID || int(one.sensor.Kind) >= len(p.readings) {
		return nil
	}
	for i := range p.readings[one.sensor.Kind] {
		if r := &p.readings[one.sensor.Kind][i]; r.IsSample() && int(r.Sensor) == one.sensor.Index {
			samples = append(samples, r)
		}
	}
	return samples
}

// findFormerWills looks in the logs, once, if a part reports one of the will's sensors with a time that an earlier will could follow.
func (s *Sender) findFormerWills(ctx context.Context, w *Write, p *Part) {
	const underWay = 100 * sample.Millisecond // A right clock's new report costs no look, which an edge that hangs would delay.
	isOld := func(r *series.Reading) bool { return r.HasTime() && r.Farm() <= max(s.connected, w.Came-underWay) }
	mayBeOutranked := func(one *willed) bool { return one.reported == 0 && slices.ContainsFunc(one.samplesIn(p), isOld) }
	if s.soughtWills || !slices.ContainsFunc(s.will, mayBeOutranked) {
		return
	}
	s.soughtWills = true
	for turbine, entries := range s.gatherWilled(ctx, w, w.Arrived-2*tolerance) {
		for _, one := range s.will {
			if one.id != turbine || one.reported != 0 {
				continue
			}
			shape := series.Shape{Kind: one.sensor.Kind, Sensors: one.sensor.Index + 1, OnChange: true}
			if will, found := series.LastWill(entries, shape, one.sensor.Index, w.gateway()); found {
				one.former = &formerWill{Will: will}
			}
		}
	}
}

// gatherWilled returns, by turbine, what the logs in reach have of the will's sensors from a time on.
func (s *Sender) gatherWilled(ctx context.Context, w *Write, from sample.Time) map[int][]log.Entry {
	ctx, cancel := context.WithTimeout(ctx, lookPatience)
	defer cancel()
	kinds := map[int]sample.Kinds{}
	for _, one := range s.will {
		kinds[one.id] = kinds[one.id].Or(sample.KindsOf(one.sensor.Kind))
	}
	entries := map[int][]log.Entry{}
	for turbine, kinds := range kinds {
		entries[turbine] = w.in.Sink.Gather(ctx, log.Query{Turbine: turbine, Kinds: kinds, Span: sample.Span{From: from, To: sample.Forever}})
	}
	return entries
}

// replaceFormer takes a part's samples of the sensor, and reports whether an earlier connection's will has been replaced, if there was one.
func (one *willed) replaceFormer(p *Part, samples []*series.Reading, came sample.Time) (replaced bool) {
	f := one.former
	if f == nil {
		return true
	}
	replaced = one.since != 0
	latest := *samples[0]
	for _, r := range samples {
		f.putAfter(r, came)
		replaced = replaced || r.Farm() > f.Farm()
		if r.Farm() >= latest.Farm() {
			latest = *r
		}
	}
	if !replaced && !f.doubted && latest.Value != f.Value {
		f.doubted = true
		p.addNotice(one.sensor, series.Doubt, came, 0)
	}
	return replaced
}

// putAfter gives a change an offset, if it is new and would else not replace the will or the changes that have had one.
func (f *formerWill) putAfter(r *series.Reading, came sample.Time) {
	isNew := r.Time > f.After && r.Farm() >= came-tolerance
	if f.last.Time != 0 {
		isNew = r.Time > f.last.Time
	}
	switch {
	case !r.HasTime():
	case r.Time == f.last.Time:
		r.Offset = f.last.Offset
	case isNew && f.outranks(r.Farm()):
		r.Offset = max(came, f.Farm()+1, f.last.Farm()+1) - r.Time
		f.last = *r
	}
}
