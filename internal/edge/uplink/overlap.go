package uplink

import (
	"slices"

	"github.com/windsnap/windsnap/internal/edge/cut"
	"github.com/windsnap/windsnap/internal/net/satlink"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

// Windows overlap, and a span crosses once. So it must cross as soon as the most urgent of its alerts needs it.

// isLone reports whether a job is of a small picture, wanted for the first time.
func (j *job) isLone() bool { return j.Weight < cut.Heavy && j.Edition == 0 && !j.ByHand }

// ownPart returns what a job should take of a span that is due. Until its own end, it leaves a lone
// window that ends sooner to that window's job, which sends the last of it with redundancy.
func (sh *shipped) ownPart(j *job, due sample.Span, now sample.Time) sample.Span {
	if j.stop == j.Span.To {
		return due
	}
	sh.loneWindows = slices.DeleteFunc(sh.loneWindows, func(window sample.Span) bool { return window.To < now })
	if j.isLone() && !slices.Contains(sh.loneWindows, j.Span) {
		sh.loneWindows = append(sh.loneWindows, j.Span)
	}
	if j.Cause && j.stop <= j.Span.To-plan.After {
		return due // What raised the alert waits for nothing.
	}
	own := due
	for _, window := range sh.loneWindows {
		if window.To < j.Span.To && window.From <= due.From {
			own.From = max(own.From, window.To)
		}
	}
	if own.Empty() || j.isLone() && sh.taken.Meets(due) && 2*sh.taken.Holes(own).Len() < j.Span.To-j.stop && len(sh.told) == 0 {
		return sample.Span{} // A sliver can wait for the next stop.
	}
	return own
}

// promote gives a job's class and rank to the pulls that others have under way in a span, and returns those that gain by it.
func (sh *shipped) promote(j *job, due sample.Span, class satlink.Class) (promoted []*pull) {
	for _, p := range sh.underWay {
		gains := class < p.class || j.rank < p.rank || j.Cause && !p.isCause
		if gains && !p.job.ByHand && !p.span.Clip(due).Empty() {
			p.class, p.rank, p.isCause = min(p.class, class), min(p.rank, j.rank), p.isCause || j.Cause
			promoted = append(promoted, p)
		}
	}
	return promoted
}

// forgetArrived ends the pulls of a group that have brought nothing to send, or been answered.
func (s *scheduler) forgetArrived(sh *shipped) {
	sh.underWay = slices.DeleteFunc(sh.underWay, func(p *pull) bool {
		return !s.pulls[p] && !slices.ContainsFunc(sh.unanswered, func(sent sentPiece) bool { return sent.span == p.span })
	})
}

// messagesOf returns the numbers of those that have some of a span, and may be unanswered. One may still wait for its round.
func (s *scheduler) messagesOf(sh *shipped, span sample.Span) (numbers []uint64, haveGone bool) {
	s.forgetArrived(sh)
	for _, p := range sh.underWay {
		switch {
		case p.span.Clip(span).Empty():
		case p.isGathering:
			return nil, false
		case p.number != 0:
			numbers = append(numbers, p.number)
		}
	}
	return numbers, true
}

// takePromoted returns the pulls that have been promoted since the last call.
func (s *scheduler) takePromoted() (promoted []*pull) {
	promoted, s.promoted = s.promoted, nil
	return promoted
}
