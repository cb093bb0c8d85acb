package flow

import (
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// holdFor is how long a new alert waits for its input to be on two disks, so that it can be confirmed
// from the start. After that it is raised as provisional.
const holdFor = 200 * sample.Millisecond

// difference is where some tasks and the ledger disagree.
type difference struct {
	findings []state.Finding
	unjudged []state.Unjudged
	// heldUntil is when the first alert or review that is being held back is due, or zero.
	heldUntil sample.Time
	// tentative says that an earlier difference may yet be applied, so that to agree now is not final.
	tentative bool
	// seen is the ledger index up to which the tasks know of all that is late.
	seen uint64
}

// compare adds what the ledger should be told of a task's alerts, and forgets those on which the two finally agree.
func (t *task) compare(farm *state.State, now sample.Time, diff *difference) {
	if t.testsSilence && len(t.front.changed) > 0 {
		holds := farm.Holds()
		t.holds.Store(holds)
		t.heed(holds)
	}
	t.sortLateSwitches()
	front, judges := t.front, farm.Tasks[t.slot].Span
	var listed sample.Spans
	if len(front.changed) > 0 {
		listed = t.lateInput(farm.LateAfter(diff.seen))
	}
	for id, f := range front.changed {
		have := farm.Alerts[id]
		isAnothers := have == nil && !judges.Has(f.Time) || have != nil && !farm.Follows(t.slot, have)
		if isAnothers || have == nil && f.origin == absent {
			diff.forget(front, id)
			continue
		}
		t.doubtIfHeldBack(f)
		if _, shown := t.shown[id]; t.awaitsReview(farm, f, have) || have == nil && !shown && t.mayBeHeldBack(farm, f) {
			continue
		}
		c := t.caveatsOf(farm, f, diff.seen, listed, now)
		if have == nil && c.fleeting() && now < f.Found+holdFor {
			diff.hold(f.Found + holdFor)
			continue
		}
		if until := regatheredBy(farm); have == nil && c.has(mayBeHeard) && now < until {
			diff.hold(until)
			continue
		}
		want, final := t.wanted(farm, f, have, c)
		f.final = final
		switch {
		case have == nil || have.Differs(&want):
			diff.findings = append(diff.findings, want)
		case final:
			diff.forget(front, id)
		}
	}
	front.unjudged = front.unjudged.Minus(farm.Lines[t.slot.Line].Unjudged)
	for _, span := range front.unjudged {
		diff.unjudged = append(diff.unjudged, state.Unjudged{Line: t.slot.Line, Span: span})
	}
	if t.hasHeirs && front.done >= t.until {
		t.leaveHoles()
	} else {
		front.forgetHoles()
	}
}

// regatheredBy returns until when a new silence waits for the edges that may be just behind a quorum's return.
// One more hearing would move it, and people would be told twice.
func regatheredBy(farm *state.State) sample.Time {
	return lastStandstill(farm).To + regathering
}

const regathering = 1500 * sample.Millisecond

// lastStandstill may be one that the ledger has yet to list. It does that with its next entry, which may be a task's own.
func lastStandstill(farm *state.State) sample.Span {
	const beyondSkew = 2 * state.Pause
	if unlisted := (sample.Span{From: farm.Now, To: sample.Now()}); unlisted.Len() > beyondSkew {
		return unlisted
	}
	if n := len(farm.Standstills); n > 0 {
		return farm.Standstills[n-1].Span
	}
	return sample.Span{}
}

func (d *difference) hold(until sample.Time) {
	if d.heldUntil == 0 || until < d.heldUntil {
		d.heldUntil = until
	}
}

func (d *difference) forget(front *run, id records.AlertID) {
	if !d.tentative {
		delete(front.changed, id)
	}
}

// wanted returns what the ledger should now have of an alert, and whether that is the task's last word.
// What has once been confirmed or withdrawn changes only when the task is sure.
func (t *task) wanted(farm *state.State, f *finding, have *state.Alert, c caveats) (want state.Finding, final bool) {
	want, final = f.Finding, true
	want.Slot, want.Without = t.slot, c.without
	sure := c.sure()
	decided := have != nil && have.Standing != records.Provisional
	switch {
	case f.origin == inherited && have != nil:
		want = have.Finding()
	case decided && (!sure || f.lost && f.origin != absent): // Without samples that it once had, the farm knows no better than it did.
		want, final = have.Finding(), sure
	case f.origin == absent && sure:
		want.Standing = records.Withdrawn
	case f.origin == absent:
		want, final = have.Finding(), false
	case sure && t.isBeyondJudging(f):
		want.Standing = records.Unjudged
	case sure:
		want.Standing = records.Confirmed
	default:
		want.Standing, final = records.Provisional, false
	}
	if f.origin == absent || want.Standing == records.Withdrawn {
		return want, final
	}
	want.Slot, want.Ended, want.EndUnsure, want.Unchecked, want.Waited = t.slot, f.Ended, f.EndUnsure, f.Unchecked, f.Waited
	if have != nil && t.trails(have) {
		want.Unchecked, want.Waited, final = have.Unchecked, have.Waited, false
	}
	want = farm.Within(want, have)
	reopens := have != nil && have.Ended != 0 && want.Ended == 0
	if reopens && (have.Ended > t.front.done || t.outdated(t.bearsOn(have.Ended, have.Ended))) {
		want.Ended, want.EndUnsure, want.Unchecked = have.Ended, have.EndUnsure, false // The run that saw it end may yet prove right.
		return want, false
	}
	if f.Ended != 0 && t.seemsActive(f, have) && !t.mayEnd(farm, f) {
		want.Ended = 0
		return want, false
	}
	return want, final
}

// waiver returns how far the ledger has a task's alerts, once it has the difference that compare found.
func (t *task) waiver() state.Waiver {
	w := state.Waiver{Through: t.until, Doubts: t.dirty.Add(t.reviewing).Union(t.lateSwitches).Union(t.blind).Union(t.reread)}
	if t.front == nil {
		if len(w.Doubts) > 0 || t.hasHeirs { // Otherwise it has nothing more to raise, and can share its edge's waiver.
			w.Holes = t.knownHoles(w.Through)
		}
		return w
	}
	w.Through = min(max(t.secured, t.waitedThrough()), t.until)
	w.Doubts = w.Doubts.Union(t.front.blind)
	// A successor must look again at the alerts that are not final.
	var unsure sample.Span
	for _, f := range t.front.changed {
		if f.Time <= w.Through && !f.final && f.origin != inherited {
			unsure = unsure.Hull(sample.Span{From: f.Time - 1, To: f.Time})
		}
	}
	w.Doubts, w.Holes = w.Doubts.Add(unsure), t.knownHoles(w.Through)
	if t.hasHeirs && w.Through == t.until {
		w.Holes = t.recalled
	}
	return w
}
