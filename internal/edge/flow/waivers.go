package flow

import (
	"slices"

	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
)

const (
	// fewExceptions is how many of a turbine's tasks are listed one by one in any case.
	fewExceptions = 8
	// sharedLag is how far a few tasks may hold back the waiver of their turbine's others. A new owner reads all that before it judges live samples.
	sharedLag = 10 * sample.Second
)

// condense has a progress's usual waiver stand for all the tasks that keep up. Where many of a turbine's don't,
// as when its gateway is late, one stands for those. It lists the others.
func condense(p *state.Progress, waivers map[state.Slot]state.Waiver, placed *placement, now sample.Time) {
	usual := p.Usual
	for _, w := range waivers {
		if w.Through > now-usualLag {
			usual.Through = min(usual.Through, w.Through)
		}
	}
	isCovered := func(slot state.Slot, w state.Waiver, by *state.Waiver) bool {
		return len(w.Holes)+len(w.Doubts.Minus(by.Doubts)) == 0 && (w.Through >= by.Through || placed.tasks[slot].finishedAt(w.Through))
	}
	unusual := map[int][]state.Waiver{}
	for slot, w := range waivers {
		if len(w.Holes) == 0 && !isCovered(slot, w, usual) {
			unusual[slot.Turbine] = append(unusual[slot.Turbine], w)
		}
	}
	p.Turbines, p.Except = map[int]state.Waiver{}, map[state.Slot]state.Waiver{}
	for turbine, list := range unusual {
		if len(list) <= len(placed.reading[turbine])/2 { // Some that are stuck must not hold the rest back.
			list = slices.DeleteFunc(list, func(w state.Waiver) bool { return w.Through <= usual.Through-sharedLag })
		}
		if turbine != 0 && len(list) > fewExceptions {
			p.Turbines[turbine] = sharedBy(list, *usual)
		}
	}
	for slot, w := range waivers {
		shared, isUnusual := p.Turbines[slot.Turbine]
		if !isUnusual {
			shared = *usual
		}
		// The heirs of a task that has finished wait to hear that.
		t := placed.tasks[slot]
		saysLess := isUnusual && t.finishedAt(w.Through) && (len(shared.Doubts) > 0 || !t.finishedAt(shared.Through))
		if !isCovered(slot, w, &shared) || saysLess {
			w.Seen = usual.Seen
			p.Except[slot] = w
		}
	}
}

// sharedBy returns a waiver that says no more than the usual one, nor than any of some others but those that are far behind the rest.
func sharedBy(list []state.Waiver, shared state.Waiver) state.Waiver {
	times := make([]sample.Time, len(list))
	for i, w := range list {
		times[i] = w.Through
	}
	slices.Sort(times)
	for _, w := range list {
		if w.Through > times[len(times)/2]-sharedLag {
			shared.Through, shared.Doubts = min(shared.Through, w.Through), shared.Doubts.Union(w.Doubts)
		}
	}
	return shared
}

// isDone reports whether a task has judged all its time, and nothing waits to hear that. Any waiver stands for it. The caller holds t.mu.
func (t *task) isDone() bool {
	if t.front != nil || t.hasHeirs || !t.isOwned || t.stopped || t.reviewed != nil || len(t.blind) > 0 {
		return false
	}
	w := t.waiver()
	return w.Through >= t.until && len(w.Holes)+len(w.Doubts) == 0
}

// finishedAt reports whether a time is the end of all that the task judges.
func (t *task) finishedAt(through sample.Time) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return through >= t.until
}
