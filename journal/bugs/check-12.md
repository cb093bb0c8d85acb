# check-12: for 2 s after a stall, a new change was put before an earlier one with the same second

**Found by** an independent test of this release's fixes.

**It showed** with a gateway that takes turns between two edges. After one had woken, "open" went to the other and "shut" to it, and the doors read open for good. The fix of [conn-5](conn-5.md) caused it.

**Cause.** Every change that was read within 2 s of a stall was taken to have waited through it.

**Fix.** Only one that is read within 250 ms of the waking, and is not dated after that, counts so. A new change that meets both, and follows another of the same time at another edge, is still misplaced. A stale copy that a busy edge reads later than that comes last again.

**Not taken.** Looking in the logs for a first copy. An edge that has just woken may not reach the others in time, and would take the copy for new.

**Not tried,** for the stale copy that is read late: deciding by whether its gateway has broken off the connection, as [K23](K23.md) does, in place of the 250 ms. That needs to know which bytes were waiting at the waking.

**Two worlds.** With whole-second times, "shut" that is read on waking, after "open" at another edge, may have been sent before that or after it. Nothing in the two writes tells which.
So different values with one time, from different edges, leave the value [unsure](../unsure-values.md).

**Tests.** `TestChangesWithOneTimeAtTwoEdgesLeaveTheValueUnsure` and `TestAChangeThatCameAfterAStallKeepsItsPlace`, in `internal/edge/ingest/mqtt`.
