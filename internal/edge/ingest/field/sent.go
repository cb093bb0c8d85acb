package field

import (
	"cmp"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/dating"
	"github.com/windsnap/windsnap/internal/edge/lastvalue"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// A change of quality that keeps its value's time counts from when it came, which package series works out. In a backlog, its arrival doesn't
// show that. So a change says when its source gave it out: by its message's own time, or by the signs of life beside it.

// sending is what an origin's last signs of life showed of its delay.
type sending struct {
	lag, heard sample.Time
	since      sample.Time // They have kept about that lag since that arrival.
	timely     sample.Time // When some last came on time.
	// steady is the last lag that they kept for a while, unless they have been on time since.
	steady sample.Time
}

// steadyFor is how long an edge goes by a steady lag while the signs of life go to other edges, or wait in a backlog.
const steadyFor = 10 * sample.Minute

// SentAt gives the source time of the message whose samples follow, or NoTime.
func (w *Write) SentAt(t sample.Time) { w.sent = t }

// noteSent takes a change that has just been added.
func (w *Write) noteSent(p *Part, r *series.Reading) {
	if !r.IsGatewaysChange() {
		return
	}
	if r.Traits&lastvalue.Replayed == 0 && w.sent != NoTime && setSent(r, w.sent) {
		r.Traits |= lastvalue.ByMessage
		if w.Arrived-r.Time > records.OnTime && dating.OnTime(w.Arrived-w.sent, 0) {
			r.Traits |= lastvalue.Current
		}
	} else if w.mayBeOld(p, r) {
		w.dateBySign(r, w.signsOf(p, r.Source).To)
	}
}

// mayBeOld is a quick test. A fast clock's old times may be the farm's future or, if only heartbeats show that clock, its present.
func (w *Write) mayBeOld(p *Part, r *series.Reading) bool {
	v := w.voices[p.entry.ID][r.Source]
	return max(w.Arrived-r.Time, r.Time-w.Arrived) > records.OnTime || v != nil && len(v.beats) > 0
}

// dateBySign takes the source time of a sign of life, or zero. It dates a change that is old by either clock.
func (w *Write) dateBySign(r *series.Reading, sign sample.Time) {
	if max(w.Arrived, sign)-r.Time > records.OnTime {
		setSent(r, sign)
	}
}

// setSent takes the source time of a message or a sign of life, or zero, and reports whether that dates the change.
// One with a failure's own time is only the rest of its record.
func setSent(r *series.Reading, sign sample.Time) bool {
	if sign < r.Time-series.AliveGap || sign == r.Time && r.Quality != 0 {
		return false
	}
	r.SetSent(sign - r.Time)
	return true
}

// signsOf returns the source times of the first and the last signs of life that a part has of a source, or zeros.
func (w *Write) signsOf(p *Part, source uint32) (ends sample.Span) {
	if v := w.voices[p.entry.ID][source]; v != nil && len(v.beats) > 0 {
		return sample.Span{From: v.beats[0], To: v.beats[len(v.beats)-1]}
	}
	isIts := func(r *series.Reading) bool { return r.Mode == series.Timed && r.Quality == 0 && r.Source == source }
	for kind, list := range p.readings {
		if len(list) == 0 || !isSign(w.index.cat, p.entry, sample.KindID(kind)) {
			continue
		}
		if first := &list[0]; isIts(first) {
			ends.From = min(cmp.Or(ends.From, first.Time), first.Time)
		}
		if last := &list[len(list)-1]; isIts(last) {
			ends.To = max(ends.To, last.Time)
		}
	}
	return ends
}

// dateRest is for the changes that came before any sign of life of their write. They go by its first, or else by the last that this edge has had.
// Call it before the part's times are corrected.
func (t *turbine) dateRest(w *Write, p *Part) {
	isOnChange := func(kind sample.KindID) bool { return w.index.cat.Kinds[kind].OnChange }
	kinds := p.index.cat.Models[p.entry.Model].Kinds
	if !slices.ContainsFunc(kinds, isOnChange) {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	s, signs := signer{turbine: t, p: p}, map[uint32]sample.Time{}
	firstSign := func(source uint32) sample.Time {
		if _, isKnown := signs[source]; !isKnown {
			signs[source] = s.origin(source).sending.note(w.signsOf(p, source), w.Arrived)
		}
		return signs[source]
	}
	firstSign(0)
	for source := range w.voices[t.id] {
		firstSign(source)
	}
	for _, kind := range kinds {
		for i := 0; isOnChange(kind) && i < len(p.readings[kind]); i++ {
			r := &p.readings[kind][i]
			if _, isDated := r.Sent(); !isDated && r.IsGatewaysChange() && w.mayBeOld(p, r) {
				w.dateBySign(r, firstSign(r.Source))
			}
		}
	}
}

// note takes a write's signs of life, and returns the source time at which that began, or zero.
func (s *sending) note(signs sample.Span, arrived sample.Time) sample.Time {
	if signs.To != 0 {
		s.hear(arrived-signs.To, arrived)
		return signs.From
	}
	switch {
	case arrived-s.timely <= series.AliveGap:
	case arrived-s.heard <= series.AliveGap:
		return arrived - s.lag
	case s.steady != 0 && arrived-s.heard <= steadyFor:
		return arrived - s.steady
	}
	return 0
}

func (s *sending) hear(lag, arrived sample.Time) {
	if s.since == 0 || !dating.OnTime(lag, s.lag) {
		s.since = arrived
	}
	switch s.lag, s.heard = lag, arrived; {
	case lag <= records.OnTime:
		s.timely, s.steady = arrived, 0
	case arrived-s.since >= series.AliveGap:
		s.steady = lag
	}
}

// keepDelays counts that in farm time. Call it once they have their offsets.
func (t *turbine) keepDelays(p *Part, onChange []sample.KindID, arrived sample.Time) {
	for _, kind := range onChange {
		var clocks []records.Clock
		if len(p.readings[kind]) > 0 {
			clocks = t.currentClocks()
		}
		for i := range p.readings[kind] {
			r := &p.readings[kind][i]
			after, isDated := r.Sent()
			if !isDated {
				continue
			}
			sensor, sent := records.SensorOf(kind, r.Sensor), series.Reading{Time: r.Time + after}
			sent.Offset = offsetAt(clocks, sensor, sent.Time)
			if sent.Offset = changeOffset(clocks, sensor, &sent, arrived); after != 0 {
				r.SetSent(sent.Farm() - r.Farm())
			}
			if arrived-sent.Farm() <= records.OnTime && r.IsDelayed(arrived) { // Its clock has stepped.
				r.ClearSent()
			}
		}
		t.markHistory(p, kind, arrived)
	}
}
