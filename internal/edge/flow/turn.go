package flow

import (
	"context"
	"slices"
	"time"

	"github.com/windsnap/windsnap/internal/base/turns"
	"github.com/windsnap/windsnap/internal/edge/mesh"
	"github.com/windsnap/windsnap/internal/sample"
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
	of         *Runner
	began      time.Time // Zero while it has none.
	isRationed bool
}

// take reports false if the task stops first.
func (turn *reviewTurn) take(t *task, rank int64) bool {
	const length = 250 * time.Millisecond
	if time.Since(turn.began) < length {
		return true
	}
	turn.leave()
	turn.isRationed = turn.of.takeRationed(t, rank)
	if !turn.isRationed && !turn.of.reviews.Take(t.ctx, rank) {
		return false
	}
	turn.began = time.Now()
	return true
}

// takeRationed waits for one of those turns, for as long as a task needs that.
func (r *Runner) takeRationed(t *task, rank int64) bool {
	for t.ctx.Err() == nil && r.isStillComing(t) {
		ctx, cancel := context.WithTimeout(t.ctx, time.Second/2)
		taken := r.rationedReviews.Take(ctx, rank)
		if cancel(); taken {
			return true
		}
	}
	return false
}

func (turn *reviewTurn) leave() {
	switch {
	case turn.began.IsZero():
	case turn.isRationed:
		time.AfterFunc(turns.RestAfter(turn.began), turn.of.rationedReviews.Leave)
	default:
		turn.of.reviews.Leave()
	}
	turn.began = time.Time{}
}
