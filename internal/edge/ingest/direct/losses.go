package direct

import (
	"cmp"
	"context"
	"slices"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/ingest/field"
	"github.com/windsnap/windsnap/internal/sample"
)

// A report-on-change value is unknown for the time in which no connection read it.

// lossPatience is how long a writer waits to hear whether another edge has read what it has missed.
// The whole message waits, since its signs of life would let a record be complete without that loss.
const lossPatience = 400 * sample.Millisecond

// returnPatience is the same for one that lost the others when it lost the turbine. It was away itself, and needs a moment to reach them again.
const returnPatience = 2 * sample.Second

// awaitRivals returns them. If a loss begins or ends in a message, it first waits to hear that they have got as far.
func (r *reader) awaitRivals(ctx context.Context, m *held) rivals {
	v := r.rivals(sample.Now())
	if m.read-r.heard > slack && r.heard != 0 {
		r.away = sample.Span{From: r.heard, To: m.read}
	}
	hasLoss := m.Pauses != nil || m.hasLoss()
	if !hasLoss && (m.Unread == r.unread || !r.hasChanges) {
		return v
	}
	mustWait := func(now sample.Time) bool {
		return (v.isUnsure || v.areBefore(m.Span.To)) && now-m.read < lossPatience || v.lostTouch > r.away.From-sample.Second && now-r.away.To < returnPatience
	}
	for mustWait(sample.Now()) && chans.Sleep(ctx, lookEvery/6) {
		v = r.rivals(sample.Now())
	}
	return v
}

func (m *Message) hasLoss() bool {
	return m.Lacks != "" && slices.ContainsFunc(m.Readings, func(r Reading) bool { return r.Lost })
}

// loseVouched repeats each loss in a message of polls, if the reader has vouched since that sensor's last poll. That would end the first.
func (r *reader) loseVouched(m *held) {
	if r.Protocol != catalog.Modbus || !m.hasLoss() {
		return
	}
	again, next := r.vouched+sample.Millisecond, slices.Repeat([]sample.Time{sample.Forever}, len(r.Sensors))
	for i := len(m.Readings) - 1; i >= 0; i-- {
		one := m.Readings[i]
		if one.Lost && one.Time < again && again+1 < next[one.Sensor] {
			m.Readings = slices.Insert(m.Readings, i+1, Reading{Time: again, Sensor: one.Sensor, Lost: true})
		}
		next[one.Sensor] = one.Time
	}
}

// noteWatched takes each message. A loss lasts until its message was read, which may be beyond that one's span. It needs the mutex held.
func (r *reader) noteWatched(m *held) {
	if m.hasLoss() {
		r.lostUntil = m.read - m.lag
	} else if m.Lacks == "" || m.Lacks == PollMissed {
		r.watched = r.withSpan(r.watched, m, m.Span.Clip(sample.Span{From: r.lostUntil, To: sample.Forever}))
	}
}

// addPauses makes the values unsure in a message's pauses, unless another connection read them then.
func (b *batch) addPauses(m *held) {
	if m.Pauses == nil {
		return
	}
	v := b.rivals(sample.Now())
	mark := func(b *batch, sensor int32) {
		s := &b.Sensors[sensor]
		for _, pause := range m.Pauses {
			if pause.To += s.Interval(); b.hasRoom() {
				b.write.MayHaveHung(b.part, catalog.Sensor{Kind: s.Kind, Index: s.Index}, pause)
			}
		}
	}
	for i := range int32(len(b.Sensors)) {
		if b.Sensors[i].OnChange && !m.isExcused(&v, miss{i, m.Span}, mark) {
			mark(b, i)
		}
	}
}

// elsewhere is what an edge knows of a sensor that its own connection does not read.
type elsewhere struct {
	readThrough sample.Time // And kept, by any connection, on the clock of the messages' spans. It is zero if that is not known.
	isLost      bool        // This edge has told the farm that none reads it.
	isNew       bool        // No connection has yet read it as an import asks, so the farm has no such value.
}

// noteUnread takes the next message.
func (r *reader) noteUnread(m *held, v *rivals) {
	if m.Unread == "" && r.unread == "" {
		return
	}
	for i := range r.Sensors {
		if !m.Unread.Has(i) {
			r.elsewhere[i] = elsewhere{}
			continue
		}
		r.lastChange[i] = 0
		if through := v.readThrough(i); through != 0 {
			r.elsewhere[i] = elsewhere{readThrough: through}
		} else if !r.unread.Has(i) {
			r.elsewhere[i].readThrough = m.Span.From
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if m.regains = r.unread.minus(m.Unread) != ""; m.regains {
		r.read, r.kept, r.watched = nil, nil, nil
	}
	r.unread = m.Unread
}

// loseUnread is for a writer, whose signs of life would keep known the values that no connection reads.
// A takeover says so again, since it voids the doubts of the connection that read them last.
func (b *batch) loseUnread(m *held, v *rivals, again bool) {
	for i := range min(len(b.Sensors), 8*len(m.Unread)) {
		e := &b.elsewhere[i]
		if !m.Unread.Has(i) || !b.Sensors[i].OnChange || e.isNew || e.isLost && !again || v.readThrough(i) != 0 {
			continue
		}
		// That connection may have written a change since its last status.
		for _, t := range slices.Compact([]sample.Time{min(cmp.Or(e.readThrough, m.Span.To), m.Span.To), m.Span.To}) {
			b.add(Reading{Sensor: int32(i), Time: t, Lost: true}, field.Live, 0)
		}
		b.unsettles = b.unsettles || !e.isLost
		*e = elsewhere{isLost: true}
	}
}

// loseUnkept ends each value that may yet be written after its connection's end, since a doubt is only about those that came before it.
// It needs the mutex held.
func (r *reader) loseUnkept() {
	if len(r.held) == 0 {
		return
	}
	last, isLost := r.held[len(r.held)-1], make([]bool, len(r.Sensors))
	end := &received{Message: Message{Span: sample.Span{From: last.completes(), To: last.Span.To + outlivedBy}}, read: last.read, at: last.at, connected: last.connected, fitting: last.fitting}
	for _, m := range r.held {
		for _, reading := range m.Readings {
			if !m.kept && m.connected == last.connected && r.Sensors[reading.Sensor].OnChange && !isLost[reading.Sensor] {
				isLost[reading.Sensor], end.Readings = true, append(end.Readings, Reading{Time: last.Span.To, Sensor: reading.Sensor, Lost: true, isLast: r.line.ctx.Err() != nil})
			}
		}
	}
	if end.Lacks = NotConnected; end.Readings != nil {
		r.held = append(r.held, &held{received: end})
	}
}
