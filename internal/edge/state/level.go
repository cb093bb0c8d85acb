package state

import "github.com/windsnap/windsnap/internal/sample"

// Levelled returns the time up to which tasks must find the alerts that release 0.2.0 did.
func (s *State) Levelled() sample.Time { return s.LevelledAt }
