# shown-again: an edge that returns alone from a power cut shows committed alerts as new

**Found by** the checker, in a starved run of `stages --small`. It breaks promises 1 and 8.

**What happened.** A storm's alerts were committed and shown about 0.3 s before the power failed. One edge came back 6 s before the quorum. Its feed raised 65 of them again, with no snapshot id, and 41 that had been confirmed as provisional. They kept their ids, and were put right when the quorum returned.

**Cause,** by reading. An edge shows what a majority has committed before its own disk has that commit index (`syncCommit` in `net/ledger/disk.go`). After the cut its ledger lacks those alerts, and its tasks find them again as notices.
A feed [holds such alerts back](feed-after-blackout.md) only while it waits for an election, and an edge that is alone waits for none.

**It is older than the work on speed.** At d396e300 the test fails in the same way, for the same two of its three cuts.

**Two fixes that failed.** Both ran in the test's story, with the power cut every 50 ms from 0.2 to 0.8 s after the trip. Times are virtual.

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

**Fix.** An edge applies at once, but shows an alert's snapshot id and its confirmation only when its own disk has their commit (`edge/unsynced.go`). A quick disk syncs that at once.
The feed waits up to 200 ms for it, so a new alert is still one event. After that, or at once on a slow disk, it shows the alert as provisional and with no id, which is just what the edge would show after a cut. So the wait decides no answer.

**Cost.** One more sync before a farm's feed shows a new alert. On disks that take over 60 ms, an alert comes as soon as before, and its id with the ledger's next write, as a second event. Headquarters' feed is as before.

**What stays.** After the cut, such an alert may have a second `raised` event, in the same state. An end or an acknowledgement of the last moments can still be missing until there is a quorum, and so can what the edge had only just caught up on.

**Test.** `TestAnEdgeThatReturnsAloneShowsNoAlertAsNew`, with disks that take 100 ms. It now holds standings too. It passed with the power cut every 50 ms from 0.2 to 1 s after the trip, and keeps five of those cuts.
