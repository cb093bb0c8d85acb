package flow

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/windsnap/windsnap/internal/base/turns"
	"github.com/windsnap/windsnap/internal/edge/mesh"
	"github.com/windsnap/windsnap/internal/sample"
)

const (
	turnLength = 250 * time.Millisecond
	// longestRation bounds a turn. One that takes longer is probably waiting for another edge.
	// It bounds the rest after it too, if an edge has come or gone meanwhile.
	longestRation = 5 * turnLength
)

// SetUnread tells the runner where the farm is behind its gateways.
func (r *Runner) SetUnread(unread mesh.Unread) { r.unread.Store(&unread) }

// isStillComing reports whether the farm is behind with some of a task's input.
func (r *Runner) isStillComing(t *task) bool {
	unread := r.unread.Load()
	return slices.ContainsFunc(t.raw, func(g sample.Group) bool { return unread.From(g) != sample.Forever })
}

// reviewTurn is a review's place among those few that may work at once, which leaves a core for live alerts.
// It lasts for several steps, since nothing that a review finds is told until it has finished.
//
// A review of input that is still coming will have to be made again, and the more often the slower that comes.
// So all of those together get a fifth of a processor, and the rest goes to reading it.
type reviewTurn struct {
	of    *Runner
	began time.Time // Zero while it has none.
	// endRation is nil unless it is one of those. bound calls it at longestRation.
	endRation func()
	bound     *time.Timer
}

// take reports false if the task stops first.
func (turn *reviewTurn) take(t *task, rank int64) bool {
	if time.Since(turn.began) < turnLength {
		return true
	}
	turn.leave()
	if turn.endRation = nil; turn.of.takeRationed(t, rank) {
		turn.endRation = sync.OnceFunc(turn.of.rationedReviews.Leave)
		turn.bound = time.AfterFunc(longestRation, turn.endRation)
	} else if !turn.of.takeReviewTurn(t, rank) {
		return false
	}
	turn.began = time.Now()
	return true
}

func (r *Runner) takeReviewTurn(t *task, rank int64) bool {
	defer r.heldUp.count()()
	return r.reviews.Take(t.ctx, rank)
}

// heldUp counts the waits that have lasted over a second, and still go on.
type heldUp struct{ atomic.Int64 }

func (h *heldUp) count() (end func()) {
	timer := time.AfterFunc(time.Second, func() { h.Add(1) })
	return func() {
		if !timer.Stop() {
			h.Add(-1)
		}
	}
}

// IsHeldUp reports whether reviews are waiting long for their turns.
func (r *Runner) IsHeldUp() bool { return r.heldUp.Load() > 0 }

// takeRationed waits for one of those turns, for as long as a task needs that.
func (r *Runner) takeRationed(t *task, rank int64) (taken bool) {
	for !taken && t.ctx.Err() == nil && r.isStillComing(t) {
		ctx, cancel := context.WithTimeout(t.ctx, time.Second/2)
		taken = r.rationedReviews.Take(ctx, rank)
		cancel()
	}
	return taken
}

func (turn *reviewTurn) leave() {
	switch {
	case turn.began.IsZero():
	case turn.endRation != nil:
		if turn.of.farm.Steady() < sample.At(turn.began) {
			turn.bound.Stop()
		}
		time.AfterFunc(turns.RestAfter(turn.began), turn.endRation)
	default:
		turn.of.reviews.Leave()
	}
	turn.began = time.Time{}
}
