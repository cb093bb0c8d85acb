package state

import (
	"slices"

	"github.com/windsnap/windsnap/internal/edge/cut"
)

// AwaitSettling lists the cuts whose settling is all that can end the check of a snapshot by hand, as after a restore of headquarters.
func (s *State) AwaitSettling() map[string]bool {
	rechecked, awaited := map[string]bool{}, map[string]bool{}
	for id, c := range s.Cuts {
		if slices.ContainsFunc(c.Wants, func(w cut.Want) bool { return w.ByHand && w.Replaces }) {
			rechecked[id] = true
		}
	}
	for i := 0; len(rechecked) > 0 && i < len(s.Order); i++ {
		alert := s.Alerts[s.Order[i]]
		if _, isOutdated := s.Outdated[s.Order[i]]; rechecked[alert.Snapshot] && alert.Checking && !alert.Undated && !isOutdated {
			awaited[alert.Snapshot] = true
		}
	}
	return awaited
}
