# at-most-every: `at most every` misses recordings

**Found by** an independent check of clients' records, and independent tests of an engineer's work and of the pages, on 0.6.0.

| How it showed | Cause |
|---|---|
| A fault that was still there when the time was over was not recorded | A repeat was tried only for the present, 35 s on, and only if the alert was still active |
| Nor was one in a backlog, if a later one had been | Only the last recording counted, and only forwards |
| Once the budget was raised, nothing was recorded or counted until midnight | One that was left out barred the rest of the day |
| A search by rule found none | Recordings are listed under no rule |
| A try and `replay` counted alerts, a trial called them so, and "Why didn't it fire?" showed `warn if` | They didn't know that the rule records |

**Fix.** A moment at which the test is met is recorded unless another recording of its place is nearer than `at most every`, on either side (`course/turns.go`). A repeat is looked for in the log from the start of its turn. `stage.Recorder` gives tries and `replay` that meaning. A trial says that it counts the times that the test is met.

**Not chosen.** A new command of the ledger, which would have had to wait until an upgrade is final. The old one takes one recording for each alert if it is given no interval, and the proposer now does the spacing there.
So a fault that lasts, and whose recording the budget has left out, is tried again only on the next day. A new fault is tried at once.

**Tests.** `TestAFaultIsRecordedIfItLastsUntilItsTurn`, `TestABacklogsFaultIsRecordedAfterALaterOne`, `TestARaisedBudgetRecordsTheNextFault` and `TestARuleThatRecordsIsReplayedAsAFarmRunsIt`. The finders' four stories pass on real processes.
