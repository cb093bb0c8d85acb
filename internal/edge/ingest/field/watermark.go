package field

import "github.com/windsnap/windsnap/internal/sample"

const (
	// silentAfter is when a source that has stopped gets its last samples sealed.
	silentAfter = 3 * sample.Second
	// detourFor is how long a gateway may spend on an edge that has failed, before it tries another.
	detourFor = 15 * sample.Second
	// replayFor is how long a returning source's backlog may hold up its live samples.
	replayFor = 30 * sample.Second
	// maxPending bounds one turbine's unsealed samples.
	maxPending = 1 << 20
)

// watermark bounds the wait for a sensor that lags. Its clock, active, runs only while
// the source is sending and the farm is taking its samples, so an outage makes nothing late.
type watermark struct {
	heard, active sample.Time
	moved         sample.Time // When the source's latest time last rose, or this home began.
	stalled       sample.Time // When the farm last held the source up, or may have sent it to another home.
	returned      sample.Time // On the active clock: when the source last started.
	marks         []mark
	overdue       sample.Time // What the source had reached, a lateness ago.
	replay        mark        // Where the last replayed message began.
	resent        bool        // The last message had nothing new.
	// detour says that an edge has failed, so the gateway may stop between any two messages.
	// The clock then runs no faster than the source's times.
	detour bool
}

type mark struct{ active, high sample.Time }

// hear takes a message that moves the source's latest time on by gain.
func (w *watermark) hear(now, gain, lateness sample.Time) {
	quiet := max(0, now-w.heard)
	passed := min(quiet, max(0, now-w.stalled), lateness)
	if w.detour {
		passed = min(passed, gain)
	}
	w.heard, w.active = now, w.active+passed
	if quiet >= max(silentAfter, lateness) {
		w.returned = w.active
	}
	for len(w.marks) > 0 && w.marks[0].active <= w.active-lateness {
		w.overdue, w.marks = w.marks[0].high, w.marks[1:]
	}
}

// excuse takes back the time before a resend, which the source spent waiting for an answer. It does
// so once in a row, or a source that only resends would never have its last samples sealed.
func (w *watermark) excuse(before *watermark, resent bool) {
	if resent && !before.resent {
		w.active, w.returned, w.marks, w.overdue = before.active, min(w.returned, before.active), before.marks, before.overdue
	}
	w.resent = resent
}

func (w *watermark) mark(high, replayedFrom sample.Time) {
	if n := len(w.marks); n == 0 || w.marks[n-1].high < high {
		w.marks = append(w.marks, mark{w.active, high})
	}
	if replayedFrom != sample.Forever {
		w.replay = mark{w.active, replayedFrom - 1}
	}
}

// silent reports whether nothing has come since a time that is long enough ago for the source to have stopped.
func (q *sequencer) silent(since, now sample.Time) bool {
	return now-since >= max(silentAfter, q.lateness)
}

// sealable returns the time through which no more samples are awaited.
func (q *sequencer) sealable(now sample.Time) sample.Time {
	w := &q.watermark
	switch {
	case q.silent(max(w.heard, w.stalled), now) && !w.detour || q.pending > maxPending:
		return q.high
	case w.active-w.returned < q.lateness && !q.silent(w.heard, now):
		return 0 // It is not yet known which sensors report, or whether a backlog follows.
	}
	through := q.high
	for s := range q.sensors {
		if s.step > 0 && q.live(s) {
			through = min(through, s.promised)
		}
	}
	through = max(through, w.overdue)
	if w.replay.active > w.active-q.lateness && w.active-w.returned < replayFor {
		through = min(through, w.replay.high)
	}
	return through
}

func (q *sequencer) live(s *sensor) bool {
	return s.heard != 0 && q.watermark.active-s.heard <= 2*(q.lateness+s.step)
}
