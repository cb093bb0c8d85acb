# seed-24400016: a record dates a blackout a second too early

**Found by** the seed. A switch was `farm_restarted` since 1.7 s before the power went, where 1.3 s are allowed.

**Cause.** The ledger synced its commit index only with the next entry, which comes a second later. After a power cut, an edge with no quorum applied only what its disk knew to be committed.
So the last second's entries were on its disk and not in its state, and it took that second for part of the stop.

**Fix.** The commit index is synced at the next tick, unless the disk is slow. That is about one more sync a second.

**Test.** `TestAMemberRecallsTheLastCommitWithNoQuorum`.
