package state

import (
	"cmp"
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
)

// A failure spreads one edge's work over all the others. Its return would put all of that on one edge which has
// nothing running. So work stays where it is for as long as that edge works, and its first choice asks for one share at a time.

// A move within this of a window's end would make its picture late.
const endsSoon = 3 * sample.Second

// holderOf returns the edge that a share is to have, given the process that has had it.
func (a *applier) holderOf(share Share, order []string, part int, edge string, as Member) string {
	if a.View.Works(edge, as) && part >= a.Eased[edge] && (a.released == nil || *a.released != share) {
		return edge
	}
	first, _ := Pick(order, a.live)
	return first
}

// Astray lists the shares of which an edge is the first choice, and that another has.
func (s *State) Astray(edge string) (shares []Share) {
	note := func(share Share, holder string) {
		if first, _ := Pick(s.OrderOf(share), s.live); first == edge && holder != edge {
			shares = append(shares, share)
		}
	}
	for turbine, lanes := range s.Lanes {
		for i, lane := range lanes {
			note(Share{Turbine: turbine, Lane: i}, lane.Primary)
		}
	}
	for share, duty := range s.Duties() {
		if last := s.Tasks[duty.Slots[len(duty.Slots)-1]]; share.Line != 0 && last.Span.To == sample.Forever {
			note(share, last.Owner)
		}
	}
	return shares
}

// Quietest returns the one of some shares that snapshots need least, and whether a window of even that one is ending.
func (s *State) Quietest(shares []Share, now sample.Time) (_ Share, isEnding bool) {
	const recorded, ending = 1, 2
	need, near := map[int]int{}, sample.Span{From: now - endsSoon, To: now + endsSoon}
	for _, c := range s.Cuts {
		for i := range c.Wants {
			want := &c.Wants[i]
			for _, turbine := range want.Turbines {
				switch {
				case near.Has(want.Span.To):
					need[turbine] = ending
				case want.Span.To > now:
					need[turbine] = max(need[turbine], recorded)
				}
			}
		}
	}
	share := slices.MinFunc(shares, func(a, b Share) int {
		return cmp.Or(need[a.Turbine]-need[b.Turbine], a.Line-b.Line, a.Turbine-b.Turbine, a.Lane-b.Lane)
	})
	return share, need[share.Turbine] == ending
}

// UpToDate returns those of some shares whose turbines' tasks have all got past some time, and have nothing to judge again.
// To move any other throws away work on the past, and its new owner must do that before it alerts.
func (s *State) UpToDate(shares []Share, t sample.Time) []Share {
	hasWork := map[int]bool{}
	for slot, waiver := range s.Waivers {
		hasWork[slot.Turbine] = hasWork[slot.Turbine] || waiver.Through < min(t, s.Tasks[slot].Span.To) || len(waiver.Doubts) > 0
	}
	for _, turbines := range s.Unusual {
		for turbine, waiver := range turbines {
			hasWork[turbine] = hasWork[turbine] || waiver.Through < t || len(waiver.Doubts) > 0
		}
	}
	return slices.DeleteFunc(slices.Clone(shares), func(share Share) bool { return hasWork[share.Turbine] })
}

// HasJudged reports whether all of an edge's running tasks have got past some time.
func (s *State) HasJudged(edge string, t sample.Time) bool {
	for slot, waiver := range s.Waivers {
		if task := s.Tasks[slot]; task.Owner == edge && waiver.Through < min(t, task.Span.To) {
			return false
		}
	}
	for _, waiver := range s.Unusual[edge] {
		if waiver.Through < t {
			return false
		}
	}
	return s.Usual[edge].Through >= t
}
