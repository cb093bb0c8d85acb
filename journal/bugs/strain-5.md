# strain-5: alerts and the ledger wait for the uplink's scheduler

**Found by** an independent test under stress, on real processes. With one gateway's clock 40 s slow, and two faults of 180 alerts, unrelated alerts took up to 7.8 s.

**Cause.** Late spans keep the scheduler busy, under the session's lock. `sendAlerts` took that lock while it read the ledger's state, so the ledger waited too, and every reader behind it.

**Fix.** Alerts share no lock with the scheduler. The messages that await an acknowledgement have their own (`edge/uplink/awaited.go`).

**Tests.** `TestAnAlertDoesNotWaitForTheScheduler`.

**Left.** Late wants that touch are not joined, so that story still costs the leader processor time.
