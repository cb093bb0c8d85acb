# left-301: a skipped check could hide a standing alert's `value_mismatch`

**Found by** reading the cause of [seed-71850116](seed-71850116.md).

**It showed** only in a unit test: a confirmed alert's wrong value passed.

**Cause.** That of the seed: a check that was skipped counted as passed.

**Fix.** The same.

**Test.** `TestACheckThatWasSkippedHasNotPassed`.
