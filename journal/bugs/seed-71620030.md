# seed-71620030: after a blackout with a step back in it, an alert was confirmed and a record completed too soon

**Found by** a sweep of the simulation. Each fault shows in some orders.

| It showed as | Cause | Fix |
|---|---|---|
| A confirmed alert was withdrawn 30 ms later | One report ends a move's wait, and lists its late spans. The task read the first from the ledger before it had been told of the second | An alert also waits for late spans that the ledger has and its task has yet to see |
| A complete record was revised | The backlog was logged before any watch began. Snapshots then waited 5 s, and the step took 10 s to show | While a watch has had only late samples, they wait until the sensor is live, for 30 s at most |

**Tests.** `TestAnAlertIsNotConfirmedAsItsSamplesFinishMoving` and `TestSnapshotsWaitUntilASensorThatBeginsLateIsLive`.
