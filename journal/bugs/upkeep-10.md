# upkeep-10: a new HQ machine served a part of the trends as the whole

**Found by** an independent test of the operator's tools.

**It showed** when the two others were restarted while it copied. It answered 200 with 9% of the rows.

**Cause.** It counted itself as filled after one round of pulls, even if all had failed.

**Fix.** The record of [upkeep-3](upkeep-3.md).

**Test.** `TestANewMachineServesNoPartOfTheTrendsAsTheWhole` in `internal/hq`.
