# seed-23005100: a sample just outside a window is taken for one that was lost inside it

**Found by** a sweep of the simulation.

**It shows** as `source_silent` for a window's first 100 ms, of a sensor with no times that has lost nothing.

**Cause.** Its samples in the window are regular to the nanosecond, so headquarters puts the one before at the window's first instant. That one came a little earlier, and lies outside.
The check allows for twice the jitter that the window shows, which here is none.

**Tried, and undone.** Allowing 1% of a step at a window's ends, unless the farm has noted a loss, passed the seed in both orders that had failed.
But the farm lets a sensor with no times pause for 2 s, so a real loss of that sample then made a complete record, which is worse. `TestALoweredRateInShortPiecesIsNoSilence` failed on just that.

**Fix.** Where a piece's own steps suggest a lost first or last sample, the farm looks for the next beyond it, and notes its time (`edge/source/neighbours.go`). Headquarters accepts a step of up to 1.5 usual ones.

**Test.** `TestAPieceTellsOfNeighboursWhereASampleSeemsLost` and `TestANeighbourBeyondTheWindowShowsWhetherASampleIsLost`. Other changes had moved the seed off the bug.
