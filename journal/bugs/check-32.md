# check-32: core-4 remains when a sensor's interval equals the window

**Found by** an independent test of the fix of [core-4](core-4.md). At 0.1 Hz under `rolling mean 10s`, each poll that was 0.2 s late gave a confirmed false alert.

**Cause.** Values in force were counted only for a sensor slower than the window, as if polls were never late.

**Fix.** They are counted unless the window spans two intervals, by when a value is stale anyway.

**Test.** `TestAWindowCountsValuesInForceUnlessEachMemberIsSurelyInIt`.
