# slow-backlog: an alert says that an hour of its input did not come, though it all did

**Found by** reading the alerts of `fleet-faults` on [separate machines](../fleet.md), seed 40111. No check looks at this.

**It showed** in 14 of one rule's 72 alerts, after a blackout whose backlog took three minutes. Each was confirmed, with "It was judged without some of the rule's input, which did not come",
and its `without` had one or two spans of an hour. Their times, values and records were right.

**Cause.** A watch on a sensor's dates begins afresh after a restart or a failover. If its first sample is late, it doubts the hour before that (`edge/dating/watch.go`).
If the backlog outlasts the 60 s that alerts wait, they keep that span in `without` (`edge/flow/undated.go`), as the manual says. But nothing tells such a span from a hole, so they get a hole's words.

**Fix.** Such a span is marked, and the alert says that its source's clock is not yet proved. When it is, the ledger has the alert judged again, which takes the span out of `without`.

**Test.** `TestASlowBacklogIsNoMissingInput`.
