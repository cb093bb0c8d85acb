package direct

import (
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
)

// After a time with no connection, the values are known from the first message that any edge gets, whichever then writes.

// vouchFromStart reports a message's first values, if its connection goes on and no other had read them.
// The report of one that is overtaken would dispute the later change.
func (b *batch) vouchFromStart(m *held, compared []comparison) {
	if m.isReported || m.IsPart || m.at != m.connected || m.connected <= b.ended || b.isDropped {
		return
	}
	m.isReported = true
	v := b.rivals(sample.Now())
	for _, r := range m.Readings {
		c := &compared[r.Sensor]
		if !r.Initial || b.isPeriodic[r.Sensor] || c.belied || c.isOvertaken || v.haveRead(r.Sensor, m.Span) {
			continue
		}
		if c.restates { // It may be no change, though its server has stamped it afresh.
			r.Time = min(r.Time, c.restatedAt)
		}
		b.report(r, m)
		b.mu.Lock()
		if !b.hasVouched {
			b.vouched, b.hasVouched = m.at, true
		}
		b.mu.Unlock()
	}
}

// unbroken is for a takeover. Whichever connection has ended in that span, this one has missed nothing, or one that began just before it.
func (r *reader) unbroken(v *rivals) sample.Span {
	last := r.held[len(r.held)-1]
	from := last.connected
	if last.at > from+series.AliveGap { // The other has had the time to write what only it read.
		from -= min(v.readBefore(last.began), series.AliveGap)
	}
	oldest := r.held[0].at - min(r.held[0].Span.Len(), sample.Minute) // A longer span is a step of its clock.
	return sample.Span{From: max(from, oldest-2*series.AliveGap), To: last.at}
}
