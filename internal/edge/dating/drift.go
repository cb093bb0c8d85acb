package dating

import (
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
)

// A backlog's stamps only rise, and its lag drifts. Nothing can date it until some lag holds, or it comes on time.
// So its outline is not dated again for each message. All of this is for a turbine that has never had an offset.

// mostUndated is how many pieces an outline may gain meanwhile, since only dating joins its old ones.
const mostUndated = 8

// drift says whether a doubt's news could change what its last dating found.
type drift struct {
	reached sample.Time // Its last stamp.
	// isBroken says that its stamps have gone back, or had an offset. mayTell says that a lag may have held since the last dating.
	isBroken, mayTell bool
	pieces            int // As of that, or zero if there has been none.
}

// noteDrift takes what the doubt has just been given.
func (w *Watch) noteDrift(s *Sent) {
	d := w.doubt
	drift, last := &d.drift, &d.sent[len(d.sent)-1]
	rises := s.First > max(drift.reached, d.before.Last)
	drift.isBroken = drift.isBroken || !rises || s.Offset != 0 || d.before.Offset != 0
	isNear := s.lag() <= max(Tolerance, d.before.lag()+steadyWithin)
	drift.mayTell = drift.mayTell || isNear || !followsOn(drift.reached, s.First, w.step())
	if drift.reached = s.Last; drift.isBroken || drift.mayTell {
		return
	}
	holdsFor := liveAfter
	if w.needsLogs() || last.lag() > FarBack-Tolerance {
		holdsFor = likelyAfter
	}
	drift.mayTell = slices.ContainsFunc(d.sent, func(earlier Sent) bool {
		return last.Arrived-earlier.Arrived >= holdsFor && distance(last.lag(), earlier.lag()) <= steadyWithin
	})
}

func (d *drift) noteDated(pieces int, differs bool) {
	d.pieces, d.mayTell, d.isBroken = pieces, false, d.isBroken || differs
}

// onlyDrifts reports whether dating would find what it last did.
func (d *doubt) onlyDrifts(now sample.Time) bool {
	isPlain := !d.drift.isBroken && !d.drift.mayTell && d.stirred == 0
	return isPlain && d.drift.pieces > 0 && len(d.sent) <= d.drift.pieces+mostUndated && !d.hasRunOut(now)
}
