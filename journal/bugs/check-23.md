# check-23: during HQ's rolling upgrade, mail to several recipients waited for the leader's turn

**Found by** an independent test of this release's fixes.

**It showed** with two followers upgraded, and the farm's link at one of them. A critical alert's mail came only when the old leader stopped.

**Cause.** This release queues mail for each recipient apart, and a leader of 0.2.0 reads only the webhook's own queue.

**Fix.** Recipients share that queue until [every machine is upgraded](../mixed-releases.md). Meanwhile one bad recipient can still hold up the others, as in 0.2.0.

**Test.** `TestMailIsQueuedWhereAnEarlierReleaseLooks`, in `internal/hq/hook`.
