package state

import (
	"maps"
	"slices"

	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// InForce returns the configuration as the farm runs it, or nil. A version of a rule that
// was at work before the configuration came is still the earlier copy.
func (s *State) InForce() *records.Config {
	if s.Config == nil {
		return nil
	}
	running := map[int]*records.Rule{}
	for _, line := range s.Running() {
		running[line.Rule] = s.Rules[line.Latest()]
	}
	config := *s.Config
	config.Rules = slices.Clone(config.Rules)
	for i, rule := range config.Rules {
		if own := running[rule.ID]; own != nil && own.Version == rule.Version {
			config.Rules[i] = *own
		}
	}
	return &config
}

// Offsets lists the last clock that an admin has set for each turbine, by turbine.
func (s *State) Offsets() (offsets []records.Clock) {
	for _, turbine := range slices.Sorted(maps.Keys(s.Clocks)) {
		for _, clock := range slices.Backward(s.Clocks[turbine]) {
			if clock.ForAll() {
				offsets = append(offsets, clock)
				break
			}
		}
	}
	return offsets
}

// LacksOffset reports whether an admin's clock is later than all that the ledger has for its turbine.
func (s *State) LacksOffset(offset records.Clock) bool {
	return !slices.ContainsFunc(s.Clocks[offset.Turbine], func(c records.Clock) bool { return c.ForAll() && c.At >= offset.At })
}
