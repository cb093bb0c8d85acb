# value-3: the first record of a backlog's alert is complete without that backlog's other changes

**Found by** the simulation, seed 73502008 with `-draw field,gateways,switches,backlogs,sources,power,stamps`. Release 0.3.0 shows it too, in 2 of 18 runs.

**It showed** when a gateway with no signs of life was cut off, an alert saved its switch as it then seemed, and its backlog raised another alert whose window overlapped that.
The new alert's first revision was complete, and had the old value. So was a partial record's next revision, if its gap was filled at the same time.

**Cause.** The farm knew that what it had sent was out of date, and headquarters (HQ) didn't. That span takes a round trip more than the rest, since the uplink asks before it sends anything again.

| Option | Verdict |
|---|---|
| The farm holds back the rest of the window | No help where HQ has all of it |
| The alert carries the edition that it needs | HQ would have to store each check that finds nothing new, and be told the spans. One edition for the whole picture would have every span checked. Not built |
| **The ledger marks the alert as `Checking` until the uplink has had those spans acknowledged** | Chosen. Old snapshots by hand had that field already, so the link's messages stay as they are |

**Fix.** A new alert or snapshot by hand is marked if any cut wants part of its picture again. One that is not yet complete is marked by late input of a report-on-change kind.
Other kinds don't mark it, since their lack shows as a gap, and every failover lists some as late: that would put a round trip on the pictures of that moment.
HQ makes no such record final, nor that of a request which its farm has yet to confirm. At its deadline it is partial, with `not_checked`.

The first version took a gap that HQ had once acknowledged for an answer, while the piece that filled it was still on its way. The uplink's test found that.

**Another farm's share.** Only an alert's own farm can mark it, and HQ dropped a relayed cut unsent if it had all of it. Now the cut is `Unanswered` until its farm says that all of it is acknowledged, late spans included.
The answer lists the gaps that are still open, and only records that meet those go on waiting. So a filled gap can't complete a record before its late changes, and one alert's gap holds up no other.
That costs such a picture one round trip. Answering with the last piece would not, but the answer could outlive a connection that lost the piece. A farm of 0.3.0 gives no answer, so HQ takes its connection for one.

**Tests.** `TestAnAlertOfABacklogHasTheBacklogsOtherChanges`, `TestAFilledGapDoesNotCompleteARecordBeforeItsLateChanges`, `TestAnAlertIsOutdatedUntilItsLateSamplesAreSaved` and `TestARecordIsPartialAtItsDeadlineIfItsFarmStillOwesLateSamples`.
By hand: `TestASnapshotByHandWaitsForLateSamplesThatAnotherCutOwes` and `TestASnapshotByHandOfASavedTimeWaitsForItsFarmsWord`.
Another farm: `TestAnotherFarmsShareHasItsLateChanges` and `TestARecordWaitsForAnotherFarmsAnswer`.
