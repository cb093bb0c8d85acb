# K33: a piece could leave before its samples had a second disk

**Found by** reading the code.

**It showed** in no run. HQ could have had samples that then went with the primary's disk.

**Cause.** A pull waited only for its own edge's sync.

**Fix.** It waits for the standby's too, and hurries it. It costs a piece that one sync, or the half second that it takes to replace a dead standby.

**Test.** `TestAPieceWaitsForBothDisks`, in `internal/edge/keep`.
