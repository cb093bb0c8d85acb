package uplink

import (
	"github.com/windsnap/windsnap/internal/edge/cut"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

// sealPatience is how long a shipped cut keeps its causes for a stage that has not sealed: as long as a task may still judge them.
const sealPatience = state.LateLimit

// settle returns the cuts that can end, or shrink to the gaps that may yet be filled.
// unsealed has the cuts with an alert whose task may have to replay their data.
func (s *scheduler) settle(now sample.Time, unsealed map[string]bool) []state.Settled {
	var out []state.Settled
	for id, sh := range s.cuts {
		left, groups, shipped := s.left(sh, now)
		if !shipped {
			sh.idleSince = 0
			continue
		}
		if sh.idleSince == 0 {
			sh.idleSince = now
		}
		remaining := 0
		for _, want := range left {
			remaining += len(want.Kinds)
		}
		if (remaining < groups || groups == 0 || s.awaitSettling[id]) && (!unsealed[id] || now-sh.idleSince > sealPatience) {
			out = append(out, state.Settled{Cut: id, Rev: sh.Rev, Left: left})
		}
	}
	return out
}

// left returns what a cut still wants, and how many groups it has. It reports false
// unless headquarters has saved all the rest, and knows that this is missing.
func (s *scheduler) left(sh *shipment, now sample.Time) (left []cut.Want, groups int, shipped bool) {
	for _, j := range sh.jobs {
		if j.passed < j.Span.To || now < j.Span.To {
			return nil, 0, false
		}
		first := len(left)
		for _, g := range j.groups {
			state := s.group(g)
			holes := state.saved.Holes(j.Span)
			if len(holes) == 0 {
				continue
			}
			if len(holes.Minus(state.open)) > 0 {
				return nil, 0, false
			}
			if len(left) == first || left[len(left)-1].Turbines[0] != g.Turbine {
				left = append(left, cut.Want{
					Part: plan.Part{Farm: j.Farm, Turbines: []int{g.Turbine}}, Weight: j.Weight, Rule: j.Rule, Cause: j.Cause, ByHand: j.ByHand,
					Edition: j.Edition, Replaces: j.Replaces, // A recorder may still have an earlier edition.
				})
			}
			want := &left[len(left)-1]
			want.Kinds, want.Span = append(want.Kinds, g.Kind), want.Span.Hull(holes[0].Hull(holes[len(holes)-1]))
		}
		groups += len(j.groups)
	}
	return left, groups, true
}

// backlog estimates the bytes that are left to ship, and the start of the oldest.
func backlog(cuts []*cut.Cut, groups func(*plan.Part) []sample.Group, rate func(sample.Group) float64,
	saved func(sample.Group) sample.Spans,
) (bytes int64, oldest sample.Time) {
	counted := map[sample.Group]sample.Spans{}
	for _, c := range cuts {
		for _, want := range c.Wants {
			for _, g := range groups(&want.Part) {
				for _, hole := range saved(g).Holes(want.Span).Minus(counted[g]) {
					counted[g] = counted[g].Add(hole)
					bytes += int64(rate(g) * hole.Len().Seconds())
					if oldest == 0 || hole.From < oldest {
						oldest = hole.From
					}
				}
			}
		}
	}
	return bytes, oldest
}
