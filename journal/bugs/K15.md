# K15: an unacknowledged batch that a restart found could stay on one disk

**Found by** a sweep of the simulation's seeds.

**It showed** as a record that stayed partial, with `seal_mismatch` and a final `source_silent` (seed 4006673, in one order of goroutines).

**Cause.** Likely, and not proved on that seed, which no longer fails: a read takes one silent edge for no loss, and nothing listed such an entry again once it could be read.

**Fix.** The census gives it a second disk, and the edge then lists it as late again.

**Test.** `TestAnUnacknowledgedEntryIsCopiedAndThenListedAgain`, in `internal/edge/keep`.
