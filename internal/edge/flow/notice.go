package flow

import (
	"slices"
	"sync"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// showAfter is how long an alert waits for the ledger before it is announced anyway.
const showAfter = 500 * sample.Millisecond

// raised is the alerts that front runs have lately found, oldest first.
type raised struct {
	wake chan struct{}

	mu   sync.Mutex
	list []fresh
}

type fresh struct {
	task *task
	id   records.AlertID
	state.Finding
}

func (r *raised) add(t *task, findings []*finding) {
	if t.rule.Trial {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, f := range findings {
		r.list = append(r.list, fresh{t, f.id, f.Finding})
	}
	chans.Signal(r.wake)
}

// due takes the alerts that have waited long enough, and returns when the next will have.
func (r *raised) due(now sample.Time) (due []fresh, next sample.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	n := slices.IndexFunc(r.list, func(f fresh) bool { return f.Found+showAfter > now })
	if n < 0 {
		due, r.list = r.list, nil
		return due, 0
	}
	due, r.list = r.list[:n], r.list[n:]
	return due, r.list[0].Found + showAfter
}

// runNotices announces the alerts that the ledger has not committed in time.
func (r *Runner) runNotices() {
	const together = 20 * sample.Millisecond
	for {
		select {
		case <-r.ctx.Done():
			return
		case <-r.raised.wake:
		}
		for {
			due, next := r.raised.due(sample.Now())
			if notices := r.uncommitted(due); len(notices) > 0 {
				r.farm.Show(notices)
			}
			if next == 0 || !chans.Sleep(r.ctx, time.Duration(max(next-sample.Now(), together))) {
				break
			}
		}
	}
}

func (r *Runner) uncommitted(due []fresh) (notices []state.Notice) {
	if len(due) == 0 {
		return nil
	}
	r.farm.Read(func(farm *state.State) {
		for _, f := range due {
			entry := farm.Tasks[f.Slot]
			if farm.Alerts[f.id] != nil || entry == nil || !entry.Span.Has(f.Time) || f.task.hasDropped(f.id) {
				continue
			}
			line := farm.Lines[f.Slot.Line]
			f.Standing = records.Provisional
			notices = append(notices, state.Notice{Finding: f.Finding, Alert: f.Alert(farm.Farm, farm.Rules[line.At(f.Time)], line.DataFrom)})
		}
	})
	return notices
}

// hasDropped reports whether a review has found that an alert of the front was not to be, or the task has
// stopped. It may then have worked on stale input, and its successor finds all that is true.
func (t *task) hasDropped(id records.AlertID) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.stopped || t.front == nil || t.front.changed[id] == nil || t.front.changed[id].absent
}
