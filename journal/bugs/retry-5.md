# retry-5: the first change after a fast clock is put right is provisional for a minute

**Found by** an independent test of the fix of [K11](K11.md), which caused it.

**Cause.** Such a change may only have been delayed, so the correction kept looking for 35 s, with ever longer rests, and alerts wait while a look is due.

**Fix.** Its gateway's periodic samples that are on time with no offset settle that (`series/delayed.go`). Without those, the looks stay a second apart.

**Test.** `TestFirstChangeAfterAClockIsPutRightIsSoonConfirmed`, in the simulation.
