# upgrade-5: going back to 0.1.0 at HQ was not refused

**Found by** an independent test of the operator's tools.

**It showed** when a lone HQ went back as the runbook said. Holds vanished, and no alert got a record.

**Cause.** Rows had new meanings, and the archive's format had kept its number.

**Fix.** The format rises to 2 once every machine runs this release, and before anything new is written: see [the gates](../mixed-releases.md). Going back after that needs a backup from before.

**Test.** `TestHeadquartersIsUpgradedOneMachineAtATime` in `internal/testbed/releases`, and `TestAnEarlierReleaseCannotSkipTheUpgrade` in `internal/hq/archive`.
