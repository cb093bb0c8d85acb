# change-6: a gap in Sparkplug's `seq` after a message of history is not listed

**Found by** an independent test of the clients and connectors.

**How it showed.** Two live messages were lost just after one of old history. The record was complete.

**Cause.** The loss was dated only at the history's time, which lay before the value in force.

**Fix.** A lost message may have been live or history, so the loss is logged both at the last message's arrival and at its times.

**Tests.** `TestAGapAfterHistoryMayHaveHeldLiveChanges`.
