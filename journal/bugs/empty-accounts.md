# empty-accounts: an HQ that was begun empty replaced its farms' accounts with its own

**Found by** a reading of the fix of [spanner-6](spanner-6.md), which caused it. No release has it.

**It showed** in a test of HQ: a farm that keeps its rules, so that its alerting goes on, was sent accounts without its gateways' tokens.

**Cause.** Such a farm got the accounts alone, whichever archive they were of.

**Fix.** They go only from a restored archive, or the one that sealed the farm's own (`restore.SharesPast`).

**Test.** `TestAnEmptyHeadquartersLeavesAFarmItsAccounts` in `internal/hq`.
