# plug-32: a failure in a backlog shrinks to an instant, with no mark

**Found by** an independent test of the clients and connectors.

**How it showed.** A gateway with no signs of life sent a failure of 14 s and its return in one write, both with the value's time. The record was good throughout, and an alert on that time was confirmed with no mark.

**Cause.** Each counts from its arrival. A failure was marked as undated only if its write went on to a later sample.

**A first fix** marked a failure whose own write went on to its return. A backlog of one change to a message still had no mark.

**Fix.** The pair is now found on reading, so it may come in two writes, and to two edges (`series.isHurriedBy`). The return must arrive within 2 s, and the source have no signs of life.
The value is then `order_unknown` from its own time until they came. Nothing in the input tells when it failed, so rules still use it, as they do any unsure value.

The same mistake was there for a failure whose next write has a later change that is old itself. A read of the failure's time lacks that change, so the edge logs the failure again with its mark (`field/history.go`).

**Not chosen.** To mark every failure that nothing dates. That needs no 2 s, but would call each good stretch of such a source unsure, for days back.

**Tests.** `TestAFailureAndItsReturnThatNothingDatesLeaveTheValueUnsure`, and `TestAFailureWhoseBacklogGoesOnInAnotherWriteLeavesTheValueUnsure`, whose first case was the expected failure.
`TestASampleIsNoRepeatOfOneThatWasOvertaken` sends just this input, and now wants the mark beside the same samples.

**Cost.** With no signs of life, a live failure of under 2 s gets that mark too. A heartbeat avoids it.

**The limit.** A backlog that is so slow that a failure and its return arrive over 2 s apart is the input of a live source. The record calls their times `estimated`, which allows for the gateway's delay. An independent reader holds that it is not ended, since a failed value passes for good. `TestKnownAFailureInASlowBacklogLeavesTheValueUnsure` is the expected failure, and "a live return" of the test above is the other world.

**Weighed, and not built:** to take other sensors' old changes, just before or after, as proof of a backlog. A poll repeats old times too, and an edge that has just got the gateway can't tell those from new ones. It would mark live failures' good stretches for days back, and still miss a backlog of one sensor.
