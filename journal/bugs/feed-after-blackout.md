# feed-after-blackout: a restarted edge's feed shows no notice while it waits for its ledger

**Found by** seed 6000827, in an order that it had not had before.

**What happened.** After a blackout, on disks that take 200 ms to sync, the first leader goes deaf 40 ms after its election. The next one leads 6.5 s later.
An alert is raised meanwhile, and reaches headquarters as a notice in 2 s. But the feeds of the two sound edges showed it only once they had a leader, 2.3 s after it was due.

**Cause.** A listener that returns has the alerts restated first (`restate` in `web/alerts/events.go`), and got no news before the first slice.
That slice waits for the ledger (`awaitLedger` in `edge/backend.go`), for up to 10 s if most edges are in reach, so that no alert is shown in an older state than before.

**Fix.** During that wait the feed sends the events of alerts that the edge's last run can't have shown. A ledger moves every second, and runs ahead of its disk for 8 s at most.
So those are the alerts from over 10 s after the last time in the ledger on its disk, or over 2 s after its start. The 2 s are for a fast clock.

| Other option | Why not |
|---|---|
| Send all notices | The edge's file has some that the ledger has since confirmed |
| Send those raised since the start | A task finds the last alerts from before the stop again, with a new time of raising |
| Send those of times since the start | The seed's alert is from a backlog, 0.2 s before it |
| Look for the alert in the uncommitted end of the ledger's log | An edge applies what most have committed, before its own disk has it |

**A second fix** replaced those times, since an alert from before both still waited. Since [shown-again](shown-again.md), an edge's disk has every alert that it has shown with a snapshot id. So the feed sends the events of all that have none. The search still waits.

**Tests.** Without the first fix, `TestAFeedShowsNewAlertsWhileItsEdgeWaitsForTheLedger` had its alerts 4.8 to 6.3 s after their raising. `TestAFeedShowsAShortBlackoutsAlertsWhileItsEdgeWaits` failed without the second. `TestAMachineThatIsStartingSendsOnlyNewAlertsUntilItRestates` holds the others back.
The test of the two times went with them. A story for one of those found [slow-return](slow-return.md).
