package cli

import (
	"strings"

	"github.com/windsnap/windsnap/api"
)

// unwatchedOf says where nothing can ring on a farm, if anywhere.
func unwatchedOf(f *api.Farm) (reasons []string) {
	if f.NoRule {
		return []string{"NO RULE covers it"}
	}
	if f.UncoveredTurbines != nil {
		reasons = append(reasons, "NO RULE covers "+api.Numbered("turbine", f.UncoveredTurbines))
	}
	if f.ShelvedTurbines != nil {
		reasons = append(reasons, "every rule is SHELVED on "+api.Numbered("turbine", f.ShelvedTurbines))
	}
	if f.BlindTurbines != nil {
		reasons = append(reasons, "NO RULE that rings is testing "+api.Numbered("turbine", f.BlindTurbines))
	}
	return reasons
}

func alertingOf(f *api.Farm) string {
	if reasons := unwatchedOf(f); reasons != nil && f.Alerting == api.AlertingYes {
		return strings.Join(reasons, "; ")
	}
	return f.Alerting
}

// noteUnwatched keeps an empty list of alerts from passing for an all-clear. Zero stands for any farm.
func (s *Session) noteUnwatched(farm int) {
	fleet, _ := s.Fleet(s.Ctx) // noteUnlinked tells of a failure.
	for i := range fleet.Farms {
		f := &fleet.Farms[i]
		if reasons := unwatchedOf(f); reasons != nil && (farm == 0 || farm == f.ID) {
			s.note("That is no all-clear for farm %d: %s.", f.ID, strings.ToLower(strings.Join(reasons, ", and ")))
		}
	}
}
