package flow

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// showAfter is how long an alert, or its end, waits for the ledger before it is announced anyway.
// An edge that is alone has no ledger to wait for.
const showAfter, showAloneAfter = 500 * sample.Millisecond, 100 * sample.Millisecond

// news is the tasks whose alerts have lately changed, oldest first.
type news struct {
	wake chan struct{}

	mu   sync.Mutex
	list []change
}

type change struct {
	task *task
	at   sample.Time
}

func (n *news) add(t *task) {
	if !t.rule.Rings() {
		return
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.list = append(n.list, change{t, sample.Now()})
	chans.Signal(n.wake)
}

// due takes the changes that have waited long enough, and returns when the next will have.
func (n *news) due(now, wait sample.Time) (due []change, next sample.Time) {
	n.mu.Lock()
	defer n.mu.Unlock()
	count := slices.IndexFunc(n.list, func(c change) bool { return c.at+wait > now })
	if count < 0 {
		due, n.list = n.list, nil
		return due, 0
	}
	due, n.list = n.list[:count], n.list[count:]
	return due, n.list[0].at + wait
}

// runNotices announces what the ledger has not committed in time.
func (r *Runner) runNotices() {
	const together = 20 * sample.Millisecond
	for {
		select {
		case <-r.ctx.Done():
			return
		case <-r.news.wake:
		}
		for {
			wait := showAfter
			if table := r.placed.Load().table; table != nil && table.Alone {
				wait = showAloneAfter
			}
			due, next := r.news.due(sample.Now(), wait)
			if notices := r.uncommitted(due, wait); len(notices) > 0 {
				r.farm.Show(notices)
			}
			if next == 0 || !chans.Sleep(r.ctx, time.Duration(max(next-sample.Now(), together))) {
				break
			}
		}
	}
}

func (r *Runner) uncommitted(due []change, wait sample.Time) (notices []state.Notice) {
	looked, led, steady, cutOffUntil := map[*task]bool{}, r.farm.Led(), r.farm.Steady(), r.farm.CutOffUntil()
	for _, c := range due {
		if looked[c.task] {
			continue
		}
		looked[c.task] = true
		r.farm.Read(func(farm *state.State) {
			some, more := c.task.notices(farm, led, steady, cutOffUntil, wait)
			notices = append(notices, some...)
			if more {
				r.news.add(c.task)
			}
		})
	}
	return notices
}

// notices returns the alerts and ends that are due to be shown, and reports whether one may yet become so with no other change.
func (t *task) notices(farm *state.State, led bool, steady, cutOffUntil, wait sample.Time) (notices []state.Notice, more bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	entry, now := farm.Tasks[t.slot], sample.Now()
	if t.stopped || t.front == nil || entry == nil {
		return nil, false // It may have worked on stale input, and its successor finds all that is true.
	}
	maps.DeleteFunc(t.shown, func(id records.AlertID, _ bool) bool { return t.front.changed[id] == nil })
	for id, f := range t.front.changed {
		have := farm.Alerts[id]
		shownEnded, shown := t.shown[id]
		isOver := shownEnded || have != nil && have.Cleared != 0
		isNew := have == nil && !shown
		if isOver || isNew && (f.origin == absent || !entry.Span.Has(f.Time) || f.Found+wait > now) {
			continue
		}
		// The ledger's verdict on that time had input which is now out of reach.
		knowsLess := f.lost && f.Time <= farm.WaiverOf(t.slot).Through
		if isNew && !led && knowsLess {
			continue
		}
		if isNew && now < f.Found+awayFor && (f.mayBeARepeat(cutOffUntil, now) || t.mayBeOfTheParting(farm, f, led, max(steady, farm.Now))) {
			more = true
			continue
		}
		ended := t.endOf(f, led)
		if ended != 0 && (f.EndUnsure && !f.isEndGuessed || !t.mayShowEnd(ended, now)) {
			ended, more = 0, true
		}
		if !isNew && ended == 0 {
			continue
		}
		t.shown[id] = ended != 0
		found := f.Finding
		found.Slot, found.Standing, found.Ended = t.slot, records.Provisional, ended
		notice := state.Notice{Finding: found, Alert: farm.AlertOf(&found).Alert}
		if have != nil {
			notice.Committed = new(have.Alert)
		}
		notices = append(notices, notice)
	}
	return notices, more
}

// endOf returns when an alert's fault had passed, or zero. Only the ledger can withdraw one that
// a review has not found. Without a leader, that is over once its key has no episode.
func (t *task) endOf(f *finding, led bool) sample.Time {
	if f.Ended > t.until {
		return 0 // That is for its heir to say.
	}
	if f.origin != absent {
		return f.Ended
	}
	if led || len(t.front.open[f.Key]) > 0 || t.front.done <= f.Time {
		return 0
	}
	return max(f.Time, t.front.done-showAfter)
}

// mayShowEnd reports whether the ledger has had its time, and this edge has all the input that ended an episode.
// People are not told that a fault has passed on the word of only part of a farm.
func (t *task) mayShowEnd(ended, now sample.Time) bool {
	// What other edges have heard can only end it sooner.
	values := *t.condition()
	values.Tests = slices.DeleteFunc(slices.Clone(values.Tests), func(test plan.Test) bool { return test.Check == plan.Silent && test.Times == 0 })
	ending := t.bearsOn(ended, ended)
	needed := ending
	if len(values.Tests) > 0 {
		needed.From = ended - values.WarmUp()
	}
	return ended+showAfter <= now && !t.front.holes.lostIn(needed) && !t.outdated(ending)
}
