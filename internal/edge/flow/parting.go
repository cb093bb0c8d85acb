package flow

import (
	"slices"

	"github.com/windsnap/windsnap/internal/edge/presence"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/rule/stage"
	"github.com/windsnap/windsnap/internal/sample"
)

// This file has what a task makes of a source's silence while its farm has no leader. A gateway that is with an edge
// out of reach seems just as silent, so such an alert is a guess. If the gateway was still heard here after the
// edges had parted, it is shown at once. Otherwise it waits for a leader, but only for awayFor: promise 3 wants its record.

func (s *spec) isSilence(f *finding) bool {
	return stage.IsSilence(s.condition(), f.Severity, f.Value)
}

// isOf reports whether a group may have sensors of an alert's key.
func (f *finding) isOf(g sample.Group) bool { return f.Key.MayRead(g) }

// hasHole reports whether an alert's own sensors have some sort of hole in a span.
func (f *finding) hasHole(span sample.Span, counts func(series.Hole) bool) bool {
	isInSpan := func(hole series.Hole) bool { return counts(hole) && !hole.Span.Clip(span).Empty() }
	for g, list := range f.holes {
		if f.isOf(g) && slices.ContainsFunc(list, isInSpan) {
			return true
		}
	}
	return false
}

// isGuess reports whether an alert is the silence of a source that only the edges in reach have not heard.
func (s *spec) isGuess(f *finding) bool {
	isUnheard := func(hole series.Hole) bool { return hole.Unheard }
	return f.hasHole(sample.Span{From: f.Time - 1, To: f.Time}, isUnheard) && s.isSilence(f)
}

// isUnseenGuess also takes for a guess a silence of a time with no quorum, if it was found before the other edges could say what they had heard.
func (t *task) isUnseenGuess(farm *state.State, f *finding, have *state.Alert) bool {
	if _, shown := t.shown[f.id]; have != nil || shown {
		return false
	}
	return t.isGuess(f) || lastStandstill(farm).Has(f.Time) && f.Found < regatheredBy(farm) && t.isSilence(f)
}

// awaitsReview reports whether the ledger is not to be told of a guess, since it is about to be judged on what all the edges have.
// The same goes for a fault that may have begun, and been announced, in the time that the task skipped as it started.
func (t *task) awaitsReview(farm *state.State, f *finding, have *state.Alert) bool {
	if _, shown := t.shown[f.id]; have == nil && !shown && f.restless <= t.skipped.To && t.outdated(t.skipped) {
		return true
	}
	read := t.bearsOn(f.Time, f.Time)
	return t.isUnseenGuess(farm, f, have) && (t.wasBlind(read) || t.outdated(read))
}

// ranOn reports whether the clock alone raised an alert, past its sensors' last samples, in a time when frontiers could not go on.
func (f *finding) ranOn() bool {
	isWhole := func(hole series.Hole) bool { return hole.Open && !hole.Some }
	return f.Found > f.Time+state.Pause && f.hasHole(sample.Span{From: f.Time - 1, To: f.Time}, isWhole)
}

// mayBeOfTheParting reports whether an alert may only come of a gateway which is with other edges, or has
// since come from them with its backlog. parted is when an edge last came or went, or the ledger last moved.
func (t *task) mayBeOfTheParting(farm *state.State, f *finding, led bool, parted sample.Time) bool {
	if f.Key.Turbine != 0 && !t.isSilence(f) && f.ranOn() {
		return true
	}
	isOld, settled := t.isSilence(f) && f.Found > f.Time+state.Pause, parted+regathering
	if led {
		settled = regatheredBy(farm)
	}
	if isOld && sample.Now() < settled { // The edges that have just come back may have heard it.
		return true
	}
	if led {
		return t.awaitsReview(farm, f, nil) || t.mayBeHeldBack(farm, f)
	}
	cameBack := t.isSilence(f) && t.front.heardLate >= f.Time
	if !cameBack && !t.isGuess(f) {
		return false
	}
	began := f.Time - sample.Time(f.Value*float64(sample.Second)) - plan.Tick
	isDeaf := func(hole series.Hole) bool { return series.LostByFarm(hole.Reason) && !hole.Unheard }
	stayed := began > parted+state.Pause && !f.hasHole(sample.Span{From: began, To: f.Time}, isDeaf)
	return !stayed
}

// mayBeARepeat reports whether an edge that is cut off, or has just been, may have met an episode in its middle. It has only scraps of that time,
// such as the batches that the network held. Their gateways have sent everything to the other edges, which it gets a moment to find.
func (f *finding) mayBeARepeat(cutOffUntil, now sample.Time) bool {
	return f.lost && f.Time <= cutOffUntil && now < cutOffUntil+sample.Time(presence.Settling)
}
