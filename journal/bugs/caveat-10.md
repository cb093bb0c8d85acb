# caveat-10: Two field clocks that differ can hide a gated alert, unmarked

**Found by** an independent test of the manual's stated limits.

**How it showed.** The oil was hot while the power was high, but the power's clock was 10 s slow. No alert came, and coverage showed no doubt.

**Cause.** Nothing compared the lags of a rule's inputs.

**Fix.** A delay of 10 s gives the same input, and there no alert is due. So a rule that reads samples of different steady lags lists that time as `ambiguous` (`state/delays.go`). An admin's offset settles it.

**Test.** `TestInputsThatAreOutOfStepAreAmbiguousInBothWorlds`, which also wants no mark if the lags are equal.

**Cost.** A gateway that is always late has the mark until an admin sets 0. A lag that lasts under 20 s gets none.
