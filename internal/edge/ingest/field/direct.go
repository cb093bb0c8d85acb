package field

import (
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/lastvalue"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
)

// This file is for a source that the edge reads itself, so that it knows more of the connection than any message says.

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

// Vouch is a Birth that reports no value: the connection vouches for the one that the sensor has.
func (p *Part) Vouch(s catalog.Sensor, born sample.Time) { p.vouch(s, born, 0, lastvalue.Numbered) }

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
