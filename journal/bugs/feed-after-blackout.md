# feed-after-blackout: a restarted edge's feed shows no notice while it waits for its ledger

**Found by** seed 6000827, in an order that it had not had before.

**What happens.** After a blackout, on disks that take 200 ms to sync, the first leader goes deaf 40 ms after its election. The next one leads 6.5 s later.
An alert is raised meanwhile, and reaches headquarters as a notice in 2 s. But the feeds of the two sound edges show it only once they have a leader, 2.3 s after it was due.

**Cause,** from the trace and the code. A listener that returns has the alerts restated first (`restate` in `web/alerts/events.go`), and gets no news before the first slice.
That slice waits for the ledger (`awaitLedger` in `edge/backend.go`), for up to 10 s if most edges are in reach.

**Not tried.** To send notices during that wait would end it. But a restarted edge passes on the notices of its own file, some of which the ledger has since confirmed, and the wait is there so that no alert is shown in an older state.
Only notices that were raised since the start could go.

**Test.** That seed, which is out of `once_failed.txt` until this is mended.
