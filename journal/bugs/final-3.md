# final-3: a confirmed silence is withdrawn, and raised again, when its backlog comes

**Found by** an independent check of the promises under load, on real processes.

**It showed** when batch gateways fell silent just as their edge lost its power, and another edge was cut off 2.8 s later. On that one's return their `silent` alerts were confirmed with no `without`. When the backlogs came, 8 of about 50 were withdrawn and raised 0.1 to 1 s later.

**Cause.** The last batches were on the standby alone, since the primary had not synced them. It reported them as strays, and was then cut off. A read takes one edge that is away for no loss,
so the task's next owner found an earlier silence. `unheard` confirmed that once every edge had accounted for the time, and nothing read that edge's log again. It is a remainder of [K26](K26.md).

**Fix.** The ledger keeps when each edge took strays (`state/strayed.go`). While that edge is away, a silence that they bear on names them in `without`, and for 60 s is neither confirmed nor withdrawn.
The report in which the edge accounts for itself again lists those times for every task that tests silence. On real processes, 8 of 56 were withdrawn before and 0 of 48 after.

**Dropped on paper.** To treat every stray as a lone one (`keep/lone.go`) would list it as late samples, and so reopen records after each failover.
To make a hole of those times would stop the silence's count there, and so misdate the alert.

**Limits.** Strays are kept until their edge has worked for 3 minutes, by when a census has copied them, or has been away for an hour. After 60 s the farm judges on what is in reach.

**A second fix.** A silence that was confirmed before the edge left could then move, if a backlog had its time read again. Three stories with five edges failed to cause that, and a test of the tasks alone did.
The ledger now keeps the hearing from which a silence counts, and a review takes a confirmed one's as given.

**Tests.** `TestSilenceIsJudgedAgainOnTheStraysOfAnEdgeThatReturns`, `TestAConfirmedSilenceStaysWhenItsLastSampleIsOutOfReach` and `TestASilenceIsNotWithdrawnWhileTheStraysBeforeItAreOutOfReach`.
