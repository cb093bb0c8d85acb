package state

import "github.com/windsnap/windsnap/internal/sample"

// Levelled returns the time up to which tasks must find the alerts that release 0.2.0 did.
func (s *State) Levelled() sample.Time { return s.LevelledAt }

// Logic says by which release's decisions a command is applied.
type Logic uint8

// Logic5 is that of release 0.5.0.
const Logic5 Logic = 1
