package direct

import (
	"context"
	"slices"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/edge/sched"
	"github.com/windsnap/windsnap/internal/sample"
)

// A message goes to disk unless it is known to be on its way there, and is held until it is known to be on two.

const (
	// At the age copyAfter, this edge writes what the farm lacks of a message that no writer has in hand. Those of copyWith or more go with it.
	copyAfter, copyWith = 500 * sample.Millisecond, 200 * sample.Millisecond
	// What the farm did not lack then may be on one disk alone. So it is compared again, from leastHold on, once no edge is at work on its time.
	leastHold = 2 * sample.Second
	// After mostHold it is anyway. That is longer than any write waits for its disks.
	mostHold = 10 * sample.Second
	// One that has been written is held until it is on two disks, or for writtenHold. It is then in the log of an edge that is alone.
	writtenHold = 20 * sample.Second
	mostSpans   = 8 // Of each sort, in a Status.
	// mostCompared is how many readings are compared at once, unless one message has more.
	mostCompared = 1 << 16
)

// held is a message that may not be on two disks yet.
type held struct {
	*received
	// offered says that this edge has given the farm what that lacked of its samples.
	offered bool
	// regains says that a sensor is read again from some time in it.
	regains bool
	// isReported says that its first values need no report of their own.
	isReported bool
	excuses    map[miss]*excuse
	// parts is nil unless its span has come in parts.
	parts *parts
	// changed has the report-on-change sensors of its readings. It is nil until that is first asked.
	changed []int32

	// The reader's mutex guards the rest.
	written, kept bool
	lastWrite     *batch // Of those that are no copies.
	isSecured     bool   // Its samples are on two disks, though it may not be kept yet.
	keptShare     Set    // The sensors that are on two disks, where this edge has written only some.
}

// look lets go of the messages that the farm has, and writes those that it may not get otherwise.
func (r *reader) look(ctx context.Context, v *rivals, now sample.Time) {
	if from, to := r.due(v, now); from < to {
		to = r.sliceEnd(from, to)
		if r.fill(ctx, from, to); r.held[to-1].Lacks == "" {
			r.filled = now
		}
	}
	if from, to := r.unattended(v, now); from < to {
		r.copy(ctx, from, r.sliceEnd(from, to), v)
		r.standsIn = r.standsIn || r.share == ""
	}
	r.checkExcuses(ctx, v, now)
	r.checkRegrets(ctx, v, now)
	r.noteSecured(v)
	r.release(now)
}

// sliceEnd takes a range of the held messages, and returns the end of those that are compared first.
func (r *reader) sliceEnd(from, to int) int {
	readings := 0
	for i := from; i < to; i++ {
		if readings += len(r.held[i].Readings); readings > mostCompared && i > from {
			return i
		}
	}
	return to
}

// roomToCompare waits for the edge's other readers, if a range of the held messages is well over a slice, as one message of a backlog may be.
func (r *reader) roomToCompare(ctx context.Context, from, to int) (leave func()) {
	const bytesEach = 200 // Its copy, the farm's, and its write.
	readings := 0
	for _, m := range r.held[from:to] {
		readings += len(m.Readings)
	}
	if readings <= 2*mostCompared {
		return func() {}
	}
	_, leave = sched.Hold(sched.By(ctx, sched.Intake, r.held[from].read.UTC()), readings*bytesEach)
	return leave
}

// due returns the range of the held messages from the first that is not written yet, up to the last that no other edge will keep.
func (r *reader) due(v *rivals, now sample.Time) (from, to int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for i, m := range r.held {
		age := now - m.at
		if age < leastHold || v.willKeep(m) && !m.written {
			break
		}
		m.kept = m.kept || v.haveKept(m)
		isOthersWork := v.isUnsure || m.reach().To > v.pendingFrom || m.Lacks != "" && v.areConnected()
		switch isOpen := !m.kept && !m.written; {
		case isOpen && (age >= mostHold || !isOthersWork):
			to = i + 1
		case !isOpen && from == i:
			from++
		}
	}
	return from, to
}

// unattended returns the range of the held messages that must be copied now.
func (r *reader) unattended(v *rivals, now sample.Time) (from, to int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for i, m := range r.held {
		age := now - m.read
		if v.haveWriter() { // A server that seldom publishes gives the writer the same samples that much later.
			age -= max(0, min(m.Pace, leastHold)-copyAfter)
		}
		isDue := age >= copyAfter || age >= copyWith && to > 0
		if !isDue && !v.havePassed(m) || v.willKeep(m) && !m.written {
			break
		}
		if isDue && r.owes(m) || !m.offered && !m.kept && !v.haveKept(m) && !v.haveInHand(m) && (isDue || v.haveMissed(m)) {
			if to == 0 {
				from = i
			}
			to = i + 1
		}
	}
	return from, to
}

// owes reports whether a message may have the end of a pulse whose start only this edge has written.
func (r *reader) owes(m *held) bool {
	if len(r.owed) == 0 || m.offered {
		return false
	}
	if m.changed == nil {
		m.changed = []int32{}
		for i := range m.Readings {
			if sensor := m.Readings[i].Sensor; !r.isPeriodic[sensor] {
				m.changed = append(m.changed, sensor)
			}
		}
	}
	return slices.ContainsFunc(m.changed, func(sensor int32) bool { return r.owed[sensor] })
}

func (r *reader) release(now sample.Time) {
	r.mu.Lock()
	n := slices.IndexFunc(r.held, func(m *held) bool {
		return !m.kept && (!m.written || now-m.at < writtenHold) || r.owes(m) || len(m.excuses) > 0
	})
	r.mu.Unlock()
	if n < 0 {
		n = len(r.held)
	}
	noteLatest(r.latest, r.held[:n])
	for _, m := range r.held[:n] {
		if m.number != 0 {
			m.stream.Release(m.number)
		}
		if m.Logged != nil {
			m.Logged.Store(true)
		}
		r.line.giveBack(m.received)
	}
	r.held = slices.Delete(r.held, 0, n)
	chans.Signal(r.line.taken)
}

// latest is a sensor's last reading among some messages.
type latest struct {
	Reading
	connected sample.Time // Names its connection, or is zero for none.
	at        sample.Time // When its message came.
}

// noteLatest goes back only until it has met every sensor, which is usually in the last message.
func noteLatest(bySensor []latest, messages []*held) {
	isMet, left := make([]bool, len(bySensor)), len(bySensor)
	for _, m := range slices.Backward(messages) {
		for i := len(m.Readings) - 1; i >= 0 && left > 0; i-- {
			if reading := &m.Readings[i]; !isMet[reading.Sensor] {
				isMet[reading.Sensor], bySensor[reading.Sensor] = true, latest{*reading, m.connected, m.at}
				left--
			}
		}
	}
}

// await starts a batch that has a share of some messages, and notes how it ends. With no share, it is a copy of what the farm lacked of them.
func (r *reader) await(messages []*held, share Set, b *batch) {
	wait, isAll, isCopy := b.start(), share == r.every, share == ""
	messages, r.wrote = slices.Clone(messages), sample.Now()
	r.mu.Lock()
	fitted := r.line.fitting.Load()
	for _, m := range messages {
		if m.written, m.offered = m.written || isAll, m.offered || isAll; !isCopy {
			m.lastWrite = b
		}
	}
	r.mu.Unlock()
	r.all.work.Go(func() {
		err := wait()
		r.mu.Lock()
		defer r.mu.Unlock()
		if b.unsettles {
			r.unsettled = sample.Now()
		}
		if b.isTakeover {
			r.takeovers--
		}
		for _, m := range messages {
			switch {
			case err == nil && isAll:
				r.noteKept(m)
			case err == nil && isCopy:
				m.isSecured = true
			case err == nil && m.fitting == fitted:
				m.keptShare = share
			case err == nil, isCopy:
			case m.lastWrite == b: // Else it has been written again since.
				m.written, r.whole = false, false
			}
		}
	})
}

// with adds a message to some spans of a Status, unless it lacks more than that says. It needs the mutex held.
func (r *reader) with(spans sample.Spans, m *held) sample.Spans {
	if m.Lacks != "" {
		return spans
	}
	return r.withSpan(spans, m, m.Span)
}

func (r *reader) withSpan(spans sample.Spans, m *held, span sample.Span) sample.Spans {
	if !m.IsPart && !m.regains && m.Unread.minus(r.unread) == "" {
		spans = spans.Add(span)
	}
	return spans[max(0, len(spans)-mostSpans):]
}
