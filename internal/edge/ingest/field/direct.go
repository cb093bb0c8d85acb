package field

import (
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/dating"
	"github.com/windsnap/windsnap/internal/edge/lastvalue"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// This file is for a source that the edge reads itself, so that it knows more of the connection than any message says.

// HeldSince dates the write's arrival, before anything is added to it.
func (w *Write) HeldSince(t sample.Time) { w.Arrived, w.Came, w.untimed = t, t, t }

// ReadBy gives the version of the catalogue by which the part's sensors were read, before any is added to it.
func (p *Part) ReadBy(version uint32) { p.catalog = version }

// MeasureSlowClock takes how far a sensor's clock was behind this edge's at a source time. If its offset is short of that by over some error,
// it proposes a new one, for the sensors and times that a function gives. An admin's offset stands.
func (w *Write) MeasureSlowClock(p *Part, s records.SensorID, source, lag, byOver sample.Time, scope func() records.Clock) {
	t := w.in.turbine(p.entry.ID)
	clocks := t.currentClocks()
	if lag += w.in.Sink.Behind(); lag-offsetAt(clocks, s, source) <= byOver || records.LastAdminClock(clocks).At != 0 || !w.in.Sink.Healthy() {
		return
	}
	c := scope()
	c.Turbine, c.Offset, c.At = t.id, dating.Shared(clocks, lag), w.Arrived
	t.mu.Lock()
	defer t.mu.Unlock()
	t.clocks.unsaved = records.AddClock(t.clocks.unsaved, c)
}

// Alive says that the source would have reported any change in a span of its own times. heard is when this edge got word of that.
func (w *Write) Alive(p *Part, span sample.Span, heard sample.Time) {
	w.heard = max(w.heard, heard)
	for t := span.To; t > span.From; t -= sample.Second {
		w.addHeartbeat(p, []byte(Heartbeat), Reading{Time: t})
	}
}

// Unbroken says that the farm has, with this write, all of the source's changes in a span of the edges' time.
// That voids the Doubt of any connection which ended then, unless the span is no longer than series.AliveGap.
func (w *Write) Unbroken(p *Part, span sample.Span) {
	first := span.From + series.AliveGap // A notice reaches that far back.
	for t := span.To; t > first; t -= sample.Second {
		p.replayed = append(p.replayed, t)
	}
	if first < span.To {
		p.replayed = append(p.replayed, first)
	}
}

// MayHaveHung says that the source may not have sampled a report-on-change sensor in a span of its own times.
func (w *Write) MayHaveHung(p *Part, s catalog.Sensor, span sample.Span) {
	offset := offsetAt(w.in.turbine(p.entry.ID).currentClocks(), idOf(s), span.From)
	n := lastvalue.Notice{Kind: lastvalue.Suspect, Traits: lastvalue.Subscribed, Time: span.From + offset + 1, From: span.To + offset}
	n.Gateway = p.gateway
	p.add(s, series.NoticeOf(n))
}

// Vouch is a Birth that reports no value: the connection vouches for the one that the sensor has.
func (w *Write) Vouch(p *Part, s catalog.Sensor, born, lag sample.Time) {
	w.vouch(p, s, born, lag, 0)
}

func (w *Write) vouch(p *Part, s catalog.Sensor, born, lag sample.Time, leg series.Leg) {
	const leastLag = 20 * sample.Millisecond // The way of a message explains less.
	if lag != 0 {
		lag -= offsetAt(w.in.turbine(p.entry.ID).currentClocks(), idOf(s), born-lag)
	}
	if max(lag, -lag) < leastLag || lag > lastvalue.MostLag || lag < -records.OnTime {
		lag = 0
	}
	n := lastvalue.Notice{Kind: lastvalue.Affirm, Traits: lastvalue.Numbered, Time: born + 1, Lag: lag, Leg: uint32(leg)}
	n.Gateway = p.gateway
	p.add(s, series.NoticeOf(n))
}

// MarkNoSign says that the part's samples show nothing of whether a report-on-change value still holds.
func (p *Part) MarkNoSign() { p.isNoSign = true }

// MarkPolled says that the times of the part's samples so far are those at which this edge asked for them.
func (p *Part) MarkPolled() {
	p.times = sample.Span{}
	for _, readings := range p.readings {
		for i := range readings {
			if readings[i].HasTime() {
				readings[i].Mode = series.Polled
			}
		}
	}
}
