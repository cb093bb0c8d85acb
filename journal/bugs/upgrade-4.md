# upgrade-4: one snapshot by hand stopped every record under a leader of 0.1.0

**Found by** an independent test of the operator's tools.

**It showed** during HQ's rolling upgrade. The old leader's judge failed on the request's row, which has no rule, and began again for ever.

**Cause.** A new kind of row was written to an archive that an old release shared.

**Fix.** Snapshots by hand are refused until every machine runs this release: see [the gates](../mixed-releases.md).

**Test.** `TestHeadquartersIsUpgradedOneMachineAtATime`, in `internal/testbed/releases`.
