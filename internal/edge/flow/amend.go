package flow

import (
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// This file has what a task does with a review that has finished.

// takeReview puts a finished review's findings in place of the front's. The caller holds t.mu.
func (r *Runner) takeReview(t *task, farm *state.State) {
	v := t.reviewed
	for _, f := range v.changed {
		f.after = t.securings
		// Otherwise reviews that follow one another would keep it too young to be shown.
		if t.front != nil && t.front.changed[f.id] != nil && t.front.changed[f.id].Found != 0 {
			f.Found = min(f.Found, t.front.changed[f.id].Found)
		}
	}
	t.reread, t.rereadAt = t.reread.Add(t.reviewing), t.securings
	spoken := sample.Span{From: v.since, To: v.done}
	settled := spoken // What it has read, and followed to its last effect.
	if v.agrees {
		settled.To -= t.warmUp
	}
	if t.front != nil {
		t.takeBlind(t.front)
		v.unjudged = v.unjudged.Union(t.front.unjudged)
		t.front.unjudged = v.unjudged
		t.mendHoles(v, settled.To)
	}
	t.blind = t.blind.Minus(sample.Spans{}.Add(settled))
	t.takeBlind(v.run)
	if v.agrees {
		t.amend(v, farm, spoken)
	} else {
		t.replaceFront(v, farm)
	}
	t.leaveRest(sample.Span{From: max(t.reviewing.From, v.done), To: min(t.reviewing.To, t.until)})
	t.reviewing, t.reviewed = sample.Span{}, nil
	if v.done >= t.skipped.To {
		t.skipped = sample.Span{}
	}
	took := min(v.took, t.lastTook) // One alone may only have waited for a source stage.
	t.lastTook, t.lastAsked = v.took, v.asked
	t.reviewAt = sample.Now() + min(max(restFactor*took, shortestRest), longestRest)
	t.restUntil = sample.Now() + min(restFactor*took, longestSharedRest)
	r.schedule(t)
	r.unsecured.add(t)
	r.news.add(t)
	r.sealer.poke()
}

// mendHoles gives the front, and its alerts that are not final, those that a review has found in their place.
// The late span may begin before the task's own time, in its warm-up.
// An alert that the review has not judged again keeps the holes from after settled, or all if it came before the review's time.
func (t *task) mendHoles(v *review, settled sample.Time) {
	read := sample.Span{From: max(v.start, min(t.reviewing.From, v.since)), To: v.done}
	if v.since <= t.front.since { // No other review may ever read the front's warm-up.
		read.From = v.start
	}
	t.front.holes.replace(read, v.holes)
	for _, f := range t.front.changed {
		if !f.assessed || f.Time <= v.since {
			continue
		}
		mended := read
		if f.Time > v.done {
			mended.To = max(read.From, settled)
		}
		f.holes.replace(mended, v.holes)
		t.front.weigh(f, f.holes)
	}
}

// amend takes in a review that stopped short of the front.
func (t *task) amend(v *review, farm *state.State, spoken sample.Span) {
	front := t.front
	v.expect(farm, spoken)
	v.expectUncommitted(front.changed, spoken)
	v.noteRepeats()
	for _, alerts := range v.open {
		for _, f := range alerts {
			// How it ends is for the front to say, which has gone further.
			if own := front.find(f); own != nil {
				f.goOnAs(&own.Finding, v.done)
				*own = *f
				v.changed[f.id] = own
			} else if alert := farm.Alerts[f.id]; alert != nil {
				f.goOnAs(new(alert.Finding()), v.done)
			}
		}
	}
	for id, f := range v.changed {
		if f.origin == absent {
			v.assess(f)
		}
		front.changed[id] = f
	}
	t.staleThrough, front.fetchedThrough = max(t.staleThrough, t.reviewing.To), max(front.fetchedThrough, v.fetchedThrough)
}

// find returns the run's own finding of an alert, if it still has one.
func (r *run) find(f *finding) *finding {
	for _, own := range r.open[f.Key] {
		if own.id == f.id {
			return own
		}
	}
	return r.changed[f.id]
}

// expectUncommitted is expect for another run's alerts, which may be on their way to the ledger.
func (r *run) expectUncommitted(others map[records.AlertID]*finding, span sample.Span) {
	for id, f := range others {
		if span.Has(f.Time) && r.changed[id] == nil {
			r.changed[id] = &finding{Finding: f.Finding, id: id, origin: absent}
		}
	}
}

// replaceFront makes a review the front.
func (t *task) replaceFront(v *review, farm *state.State) {
	onward := sample.Span{From: v.since, To: sample.Forever}
	v.expect(farm, onward)
	if old := t.front; old != nil {
		v.expectUncommitted(old.changed, onward)
		for id, f := range old.changed {
			if f.Time <= v.since && v.changed[id] == nil {
				v.changed[id] = f
			}
		}
		v.pin = old.pin
	}
	v.noteRepeats()
	t.setFront(v.run)
	t.staleThrough = 0
	t.secured = min(t.secured, max(v.done, v.since))
}
