package level3

import "github.com/windsnap/windsnap/internal/sample"

// Level says which release's logic the ledger is applied with. Edges replay it from different snapshots,
// so a command must give the same state for ever. Logic changes only from a command that raises the level.
type Level int

// Level3 is the logic of release 0.3.0. Zero is that of 0.2.0.
const Level3 Level = 3

// raiseLevel takes a command's level.
func (a *applier) raiseLevel(level Level) {
	// A task may be this far ahead of the ledger, before it hears of the change.
	const lead = 5 * sample.Second
	if a.Level < Level3 && level >= Level3 && len(a.Lines) > 0 {
		a.LevelledAt = max(a.Now, a.now) + lead
	}
	a.Level = max(a.Level, level)
}

// Finish raises the level as an entry of release 0.3.0 would have at some time, if there has been none.
func (s *State) Finish(now sample.Time) { (&applier{State: s, now: now}).raiseLevel(Level3) }
