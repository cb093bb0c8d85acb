package flow

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
)

const (
	// commitPatience bounds one try. What is still to be said is then worked out afresh.
	commitPatience = 3 * time.Second
	slowCommit     = 100 * time.Millisecond
	retryAfter     = 50 * sample.Millisecond
	// usualLag is how far a task may trail the clock, and still share its edge's waiver.
	usualLag = 4 * sample.Second
)

// runProgress tells the ledger where the tasks differ from it, one entry at a time, so a storm is a few entries.
// Every second it looks at all of them, and adds their waivers.
func (r *Runner) runProgress() {
	seconds := chans.Every(r.ctx, time.Second)
	timer := time.NewTimer(time.Hour)
	defer timer.Stop()
	var waiting []*task // Those to look at again when the timer fires.
	for {
		all := false
		select {
		case <-r.ctx.Done():
			return
		case <-seconds:
			all = true
		case <-r.stirred.wake:
		case <-r.sealer.sealed:
		case <-timer.C:
		}
		r.stirred.add(waiting...)
		chans.Drain(r.stirred.wake)
		var again sample.Time
		waiting, again = r.tell(r.stirred.take(), all)
		if again != 0 {
			timer.Reset(time.Duration(again - sample.Now()))
		}
	}
}

// tell commits what some tasks have to say. It returns those that have more, and when to look at them again.
func (r *Runner) tell(tasks []*task, waive bool) (waiting []*task, again sample.Time) {
	progress, waiting, heldUntil := r.survey(tasks, waive)
	progress.Seals = r.sealer.take()
	if len(progress.Findings)+len(progress.Seals) == 0 && progress.Usual == nil || progress.As.Role != state.Live {
		return waiting, heldUntil
	}
	err := r.commit(progress)
	r.unanswered = err != nil
	if len(waiting) == 0 {
		return nil, 0
	}
	if err == nil && len(progress.Findings) >= mostFindings(r.placed.Load().table) {
		return waiting, sample.Now()
	}
	return waiting, cmp.Or(heldUntil, sample.Now()+retryAfter)
}

// commit keeps reviews going while it waits, so that their alerts don't wait for the ledger's disks.
func (r *Runner) commit(progress *state.Progress) error {
	ctx, cancel := context.WithTimeout(r.ctx, commitPatience)
	defer cancel()
	commit := func() error { return r.farm.Commit(ctx, state.Command{Progress: progress}) }
	return chans.Meanwhile(commit, slowCommit, func() {
		stirred := r.stirred.take()
		for _, t := range stirred {
			r.withTask(t, func(farm *state.State, _ *state.Task) { r.keepReviewing(t, farm) })
		}
		r.setReviewsToWork()
		r.stirred.add(stirred...) // The ledger has yet to be told of them.
	})
}

// withTask calls f while holding a task's mutex, unless the ledger has since placed the task anew.
func (r *Runner) withTask(t *task, f func(farm *state.State, entry *state.Task)) {
	r.farm.Read(func(farm *state.State) {
		t.mu.Lock()
		defer t.mu.Unlock()
		if entry := farm.Tasks[t.slot]; !t.stopped && entry != nil && entry.OwnedAt == t.ownedAt {
			f(farm, entry)
		}
	})
}

// survey compares tasks with the ledger, and starts and ends their reviews. It also returns those that differ.
func (r *Runner) survey(tasks []*task, waive bool) (progress *state.Progress, differing []*task, heldUntil sample.Time) {
	// The index is taken first: every task then knows of all that is late up to it.
	seen, placed := min(r.seen.Load(), r.farm.Seen()), r.placed.Load()
	progress = &state.Progress{Edge: r.self}
	if placed.table == nil {
		return progress, nil, 0
	}
	asleep := sample.Forever
	if waive {
		tasks, asleep, _ = r.roster.call()
	}
	progress.As, progress.RoutingAt = placed.table.Member, placed.table.RoutingAt
	now, led := sample.Now(), r.farm.Led()
	view := sight{epoch: placed.table.View.Epoch, led: led}
	view.lacksAnEdge = slices.ContainsFunc(placed.table.View.With(state.Down), func(edge string) bool { return !r.farm.Reaches(edge) })
	diff := difference{tentative: r.unanswered, seen: seen}
	waivers := map[state.Slot]state.Waiver{}
	pins := r.sealer.pins(waive)
	usual, resting := state.Waiver{Through: min(now, asleep), Seen: seen}, 0
	for _, t := range tasks {
		t.mu.Lock()
		t.followSleep()
		through, ok := t.restsThrough()
		if t.isDone() {
			through, ok = now, true
		}
		t.mu.Unlock()
		// The ledger takes no waiver from an earlier routing, so these need no look at it.
		if ok && through > now-usualLag {
			usual.Through, resting = min(usual.Through, through), resting+1
			continue
		}
		r.withTask(t, func(farm *state.State, entry *state.Task) {
			if entry.Owner != r.self || !farm.View.Works(r.self, progress.As) {
				// It runs here only while the farm has no leader, and its alerts go out as notices.
				r.keepReviewing(t, farm)
				if t.front != nil {
					t.front.forgetHoles()
				}
				if len(t.dirty) > 0 && now < t.reviewAt {
					diff.hold(t.reviewAt)
					differing = append(differing, t)
				}
				return
			}
			before, held := len(diff.findings), diff.heldUntil
			diff.heldUntil = 0
			r.look(t, farm, view, now, &diff)
			if len(diff.findings) > before || diff.heldUntil != 0 {
				differing = append(differing, t)
			}
			diff.heldUntil = cmp.Or(min(held, diff.heldUntil), held, diff.heldUntil)
			if waive && placed.tasks[t.slot] == t { // The roster may already have the next placement's.
				waivers[t.slot] = t.waiver()
				t.setPin(pins)
			}
		})
	}
	r.setReviewsToWork()
	progress.Unjudged = diff.unjudged
	slices.SortFunc(diff.findings, compareFindings)
	progress.Findings = firstFindings(diff.findings, mostFindings(placed.table))
	if waive && len(diff.findings) == len(progress.Findings) && len(waivers)+resting == len(tasks) && led {
		progress.Usual = &usual
		condense(progress, waivers, placed, now)
	}
	return progress, differing, diff.heldUntil
}

// look does all that is due for one task. The caller holds t.mu.
func (r *Runner) look(t *task, farm *state.State, view sight, now sample.Time, diff *difference) {
	if t.reviewed != nil {
		r.takeReview(t, farm)
	}
	if t.front != nil {
		t.takeBlind(t.front)
	}
	if view.led { // This comes first, so that no alert is confirmed while input that has come into reach is unjudged.
		t.lookAgain(view, now)
	}
	if t.front != nil {
		t.compare(farm, now, diff)
	}
	t.nudgeReview()
	r.startReview(t, farm)
	if len(t.dirty) > 0 && now < t.reviewAt {
		diff.hold(t.reviewAt)
	}
	if t.front != nil && t.secured >= t.until && len(t.front.changed)+len(t.front.unjudged)+len(t.reread) == 0 && t.reviewing.Empty() {
		t.leaveHoles()
		t.setFront(nil)
	}
}

// keepReviewing is the part of look that needs no word with the ledger.
func (r *Runner) keepReviewing(t *task, farm *state.State) {
	if t.reviewed != nil {
		r.takeReview(t, farm)
	}
	r.startReview(t, farm)
}

// compareFindings orders findings by time, so that a cut grows in order.
func compareFindings(a, b state.Finding) int {
	return cmp.Or(cmp.Compare(a.Time, b.Time), state.CompareSlots(a.Slot, b.Slot), a.Key.Feeder-b.Key.Feeder, a.Key.Turbine-b.Key.Turbine,
		int(a.Key.Kind)-int(b.Key.Kind), a.Key.Sensor-b.Key.Sensor, int(a.Severity-b.Severity))
}
