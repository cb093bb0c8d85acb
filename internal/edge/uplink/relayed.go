package uplink

import (
	"reflect"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/net/satlink"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Headquarters may have another farm's cut already, from before late samples came. So it waits for this farm's word.

// answerCuts answers each cut of the latest relay once, when it has been shipped.
func (s *session) answerCuts(now sample.Time) error {
	var answers []records.CutAnswer
	s.mu.Lock()
	s.asked = slices.DeleteFunc(s.asked, func(c records.Cut) bool {
		if s.welcomedAt == 0 || s.relayed[c.ID] != c.Rev {
			return false
		}
		open, shipped := s.scheduler.openGaps(c.ID, now)
		if !shipped {
			return false
		}
		if doubted := state.Doubted(s.doubts, c.Parts); !reflect.DeepEqual(open, c.Unanswered) || !reflect.DeepEqual(doubted, c.Doubted) {
			answers = append(answers, records.CutAnswer{ID: c.ID, Rev: c.Rev, Open: open, Doubted: doubted})
		}
		return true
	})
	s.mu.Unlock()
	if answers == nil {
		return nil
	}
	return s.conn.Send(records.Pack(records.Up{Cuts: answers}), satlink.Tail, 0)
}

func unanswered(cuts []records.Cut) []records.Cut {
	return slices.DeleteFunc(slices.Clone(cuts), func(c records.Cut) bool { return !c.AwaitsAnswer() })
}

// openGaps is like left, but exact, so that a gap holds up only the records that have it. A cut that has ended has none.
func (s *scheduler) openGaps(id string, now sample.Time) (open []plan.Part, shipped bool) {
	if s.cuts[id] == nil {
		return nil, true
	}
	left, _, shipped := s.left(s.cuts[id], now)
	for _, want := range left {
		for _, kind := range want.Kinds {
			for _, hole := range s.group(sample.Group{Turbine: want.Turbines[0], Kind: kind}).saved.Holes(want.Span) {
				if n := len(open); n == 0 || open[n-1].Span != hole || open[n-1].Turbines[0] != want.Turbines[0] {
					open = append(open, plan.Part{Farm: want.Farm, Turbines: want.Turbines, Span: hole})
				}
				open[len(open)-1].Kinds = append(open[len(open)-1].Kinds, kind)
			}
		}
	}
	return open, shipped
}
