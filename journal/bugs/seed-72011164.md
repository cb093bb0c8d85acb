# seed-72011164: a switch's change that had been moved came back after a blackout

**Found by** a sweep of the simulation.

**How it showed.** A gateway's clock was an hour fast. Its switch's first value, 0, was dated at its arrival, and then moved back to before the change to 1. After a blackout a minute later, records had the switch as 0.

**Cause.** A change counts for all later times until a carry replaces it, and so does its void. Each log decides that by itself. A read that asked all edges got the first copy from one log, and its void from none.

**Fix.** If a read gets a change or carry that is older than another log's carry, it also asks for the voids of that time (`source/oldvoids.go`).

**Cost.** Up to four more reads of the logs, only on a turbine that has had an offset, and only while such an entry is found.

**A second fix.** Only the last four such times were asked about, and a notice of each minute is such a time. Now each entry is too whose sample would outlast the carry's (`series.OldVoids`). That is normally none.
`fleet sensors` read past the source stage, and now asks in the same way. Trends and slow faults did not: they fetch a switch from its source stage.

**Tests.** `TestAChangeThatWasMovedDoesNotReturnAfterABlackout` and `TestAMovedChangeFindsItsVoidHoweverManyOldEntriesFollow`. None plays `fleet sensors` in that story.
