# seed-71400233: acknowledged samples cross the link again, after a snapshot by hand

**Found by** a sweep of the simulation.

**Cause.** An alert reclaimed a span while a pull by hand was under way for it. Both pulls failed, and each planned a retry. One then sent a check, which ended the span's doubt, so the other sent the samples without asking.

**Fix.** A pull no longer answers for what has been reclaimed from it.

**Tests.** `TestOnlyTheAlertsPullRetriesAReclaimedSpan` and `TestAPieceByHandLeavesAReclaimedSpanDoubted`. Both failed without the fix.
