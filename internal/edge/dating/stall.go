package dating

import "github.com/windsnap/windsnap/internal/sample"

// A backlog has stalled after a pause of stalledAfter. A source that does so more than mostStalls times is one that uploads now and then, and will never be live.
// That is not so of one that has leapt, since it has been live.
const stalledAfter, mostStalls = sample.Minute, 3

// resumes reports whether a stalled backlog goes on. Its doubt then has its time again, since only its end can date it.
func (w *Watch) resumes(now sample.Time) bool {
	d := w.doubt
	if now-d.heard <= stalledAfter || !w.isBehind() || d.stalls >= mostStalls && !w.HasLeapt() {
		return false
	}
	d.stalls, d.began, d.heard = d.stalls+1, now, now-stalledAfter/2 // Resends may come first, and are not heard.
	return true
}

// gain is when a backlog last came clearly nearer to the present, and its worst lag since.
type gain struct{ at, lag sample.Time }

// noteGain gives a backlog that has leapt its time again for as long as it gains on the clock.
func (w *Watch) noteGain(now sample.Time) {
	g, lag := &w.doubt.gained, w.newest.lag()
	if g.lag = max(g.lag, lag); g.lag-lag > liveAfter && w.HasLeapt() {
		*g = gain{now, lag}
	}
}

// isBehind reports whether a backlog that is in doubt may have yet to reach the present. A fast clock's seems to as it passes, but keeps no lag there.
func (w *Watch) isBehind() bool {
	return w.DoubtsABacklog() && (!OnTime(w.newest.lag(), w.newest.Offset) || !w.doubt.keepsOneLag())
}

// HasLeapt reports whether such a backlog is of a sensor that has been on time, and whose times have since broken off and gone on later.
// It has either paused, or its clock has stepped forward.
func (w *Watch) HasLeapt() bool {
	return w.isBehind() && !w.allLate && w.doubt.before.Arrived != 0 && w.doubt.hole.From >= w.Reached()-Tolerance
}
