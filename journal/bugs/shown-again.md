# shown-again: an edge that returns alone from a power cut shows committed alerts as new

**Found by** the checker, in a starved run of `stages --small`. It breaks promises 1 and 8.

**What happened.** A storm's alerts were committed and shown about 0.3 s before the power failed. One edge came back 6 s before the quorum. Its feed raised 65 of them again, with no snapshot id, and 41 that had been confirmed as provisional. They kept their ids, and were put right when the quorum returned.

**Cause,** by reading. An edge shows what a majority has committed before its own disk has that commit index (`syncCommit` in `net/ledger/disk.go`). After the cut its ledger lacks those alerts, and its tasks find them again as notices.
A feed [holds such alerts back](feed-after-blackout.md) only while it waits for an election, and an edge that is alone waits for none.

**It is older than the work on speed.** At d396e300 the test fails in the same way, for the same two of its three cuts.

**Open.** Two fixes were built, and neither is sound. Both ran in the test's story, with the power cut every 50 ms from 0.2 to 0.8 s after the trip. Times are virtual.

| Built | An id is lost | What it costs |
|---|---|---|
| No change | At 0.35 and 0.4 s, and at 0.45 s in one run of two | |
| Sync the commit index as soon as it moves, and not at the next tick | At 0.5 s. The gap only moves | The alert is shown about 0.1 s later, on disks that take 100 ms |
| That, and apply an entry only once this disk has its commit (`drain` in `net/ledger/machine.go`) | At no cut | About 0.3 s on those disks. An edge whose own disk takes 2 s shows an alert after 4.05 s, where it took under 0.05 s. `TestSlowDiskDelaysNobody` fails |

The second breaks the promise that alerts are on time when an edge's disk is slow. No notice makes up for it, since the task's edge has committed in time. Five stories of slow, full and hung disks pass with it all the same.

**Why the edge can't put it right on its return.** Take two worlds. In one, the edge hears of the commit and shows the id, and the power fails before its next sync. In the other, the power fails just before it hears.
Its disk is the same in both. It must raise the alert in the second, and must not in the first. So either the disk has the commit before the id is shown, or the listener says what it has seen.

| Not built | Why not |
|---|---|
| Hold back the last seconds' alerts while the edge is alone | It hides true alerts in the second world |
| Apply the uncommitted end of the log | Another leader may replace it, and give another id. The disk may also lack the entry |
| Wait for the disk, but only for a while | A timeout would decide the answer |
| Put the ledger's index in the feed's cursor | It doesn't say which alerts were shown, and a search has no cursor |
| Have `client.Watch` drop an older state | The feed and the search would still be wrong for other programs |

**Left to try.** Apply at once, but show an alert as pending and provisional until this disk has its commit. That delays no alert, and the promises allow it on a slow disk.
It is no small change: the feed, the search and the pages need a second state of each such alert, and every alert would have two events where it has one. The alert could still be raised twice, unless it is first kept as a notice is.

**Test.** `TestKnownAnEdgeThatReturnsAloneShowsNoAlertAsNew`, with disks that take 100 ms. Its three cuts are too few to judge a fix: the early sync passes them all. Try every cut up to 0.8 s.
