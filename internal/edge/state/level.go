package state

import (
	"cmp"

	"github.com/windsnap/windsnap/internal/sample"
)

// Levelled returns the time up to which tasks must find the alerts that release 0.2.0 did.
func (s *State) Levelled() sample.Time { return s.LevelledAt }

// Logic says by which release's decisions a command is applied.
type Logic uint8

// Logic5 is that of release 0.5.0, and Logic6 that of 0.6.0.
const Logic5, Logic6 Logic = 1, 2

// Before5 returns the end of the time that is judged as release 0.4.0 did.
func (s *State) Before5() sample.Time { return cmp.Or(s.Logic5At, sample.Forever) }

// noteLogic dates a farm's upgrade. Tasks get a few seconds in which to learn of it.
func (a *applier) noteLogic(c *Command) {
	const notice = 5 * sample.Second
	switch {
	case a.logic < Logic5:
	case a.Started == 0:
		a.Logic5At = 1
	case a.Logic5At == 0 || c.TurnBack:
		a.Logic5At = min(a.Before5(), a.now+notice)
	}
}
