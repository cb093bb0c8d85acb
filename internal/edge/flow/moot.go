package flow

import (
	"slices"

	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
)

// After a failover, resends are listed as late while most tasks have yet to catch up that far. A front that fetches
// such a span afterwards has the late samples, and a review would only do its work again.
// Most such spans begin just before the task's waiver, so a front that has judged nothing yet backs up to them.

// mootAfter is how far beyond a late span the front must have fetched too, unless that is yet to come.
// Samples bear on the holes and caveats beside them.
const mootAfter = 5 * sample.Second

// mostBackUp is how much further back a front may start at one go. A live alert may come to wait for that.
const mostBackUp = 10 * sample.Second

// mooting is what a task knows of that. Its mutex guards it, and all that follows needs that.
type mooting struct {
	// unmet is the spans that are dirty only for late input, and that the front had yet to reach.
	unmet sample.Spans
	// fresh has, by input, what the front has last been fed from legs that were begun after all its doubts.
	fresh []sample.Span
	// endStep, if set, ends a catch-up's wait for what an earlier front needed.
	endStep func()
}

// doubtInput is distrust for late input.
func (t *task) doubtInput(span sample.Span) {
	t.noteListed(span)
	isUnmet := t.front != nil && t.reviewing.Empty() && span.From > max(t.front.since+1, slices.Max(t.front.cursors))
	own := t.unmet.Union(sample.Spans{}.Add(span).Minus(t.dirty))
	if t.distrust(span); isUnmet {
		t.unmet = own
	}
}

// backUp starts the front again before its first doubt, if it is still warming up. It is then as a review that has taken the front's place.
func (t *task) backUp(farm *state.State) {
	old := t.front
	if old == nil || len(t.dirty) == 0 || old.done >= old.since || old.since != t.secured || !t.reviewing.Empty() || t.rest != nil || t.isSuspect() {
		return
	}
	since := t.dirty[0].From - 2
	isWhole := old.start == max(t.dataFrom, old.since-t.warmUp) && t.skipped.Empty() && t.lastAsked == 0 && t.prefix == nil
	if !isWhole || since >= old.since || since < max(old.since-mostBackUp, farm.Tasks[t.slot].Span.From) {
		return
	}
	t.front, t.secured = nil, since
	t.startFront(farm, since, t.warmUp, t.believed(farm))
	t.front.pin = old.pin
	if t.distrust(); t.endStep != nil {
		t.endStep()
	}
	t.unmet = slices.Clone(t.dirty)
}

// reachOf returns how far a catch-up asks for an input. One that may make a late span moot asks for more than has yet come,
// since its leg may have to wait, and the pushes of that time may be from before the late samples.
func (t *task) reachOf(input int) sample.Time {
	head, front := t.channels[input].head, t.front
	if t.prefix == nil && front.cursors[input] < head && (front.done <= front.since || len(t.unmet) > 0) {
		return head + 2*mootAfter
	}
	return head
}

// noteFresh takes a stretch that the front is about to be fed, and whether its channel had come no further.
// All that the channel brings after such a one is as fresh.
func (t *task) noteFresh(input int, got fetched, isEnd bool) {
	span := sample.Span{From: t.front.cursors[input], To: got.Span.To}
	if len(t.unmet) == 0 || got.leg <= t.staleLegs || span.Empty() {
		return
	}
	if t.fresh == nil {
		t.fresh = make([]sample.Span, len(t.inputs))
	}
	if t.fresh[input].To >= span.From {
		span = span.Hull(t.fresh[input])
	}
	if isEnd && span.To >= t.unmet[len(t.unmet)-1].To {
		span.To = sample.Forever
	}
	t.fresh[input] = span
}

// dropMoot forgets the late spans that every input has had afresh.
func (t *task) dropMoot() {
	t.unmet = slices.DeleteFunc(t.unmet, func(late sample.Span) bool {
		lacks := func(fresh sample.Span) bool { return fresh.From > late.From || fresh.To < late.To+mootAfter }
		if t.fresh == nil || slices.ContainsFunc(t.fresh, lacks) {
			return false
		}
		t.dirty = t.dirty.Minus(sample.Spans{late})
		return true
	})
}

// mayTurnMoot reports whether the first dirty span should wait for the catch-up that is passing it.
func (t *task) mayTurnMoot() bool {
	return t.fetching && t.front != nil && len(t.unmet) > 0 && t.unmet[0] == t.dirty[0] && t.front.done < t.unmet[0].To+mootAfter
}
