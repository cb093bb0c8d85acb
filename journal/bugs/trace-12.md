# trace-12: an HQ machine that returned served trends without an import

**Found by** an independent check of clients' requests.

**It showed** for about 4 s after a machine was reconnected, which had been cut off during an import.

**Cause.** Nothing told it that it had missed anything.

**Fix.** An import takes the machines that it didn't reach out of the record of [upkeep-3](upkeep-3.md), before it is answered. A machine also refuses while its last round reached too few others.

**Test.** `TestAMachineThatMissedAnImportServesNoTrendsWithoutIt` in `internal/hq`.

**Cost.** Such a machine answers 503 for trends until its next round.
