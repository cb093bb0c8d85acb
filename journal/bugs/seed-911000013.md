# seed-911000013: a long backlog's leap is `not_arrived` for a while

**Found by** the seeds of stalled backlogs: 911000008, 911000012, 911000013, 911000016 and 911000018, of the first 20.

An earlier revision lists the leap as an open `not_arrived`, over 3 minutes after the gateway's return. The last records are right.

**The check was wrong.** That revision is saved just as the backlog ends and its samples move into the leap, so `not_arrived` is true. The check allowed that wait only for 130 s after an outage, and these backlogs take longer.
It now also allows it for a wrong clock whose sensor has had both its backlog and a prompt sample acknowledged in the last 30 s. It still allows none earlier in such a backlog.

**A reader** who had not traced it agreed, and wrote that. Of the five seeds, only 911000013 was played again.

**That was only half.** 911000008 and 911000012 went on failing, in 8 orders of 8. Their clocks are right, so nothing moves.
A farm holds a long backlog's pieces now and again, and answered each pull meanwhile with `not_arrived`. That replaced `not_dated`, and each change made a revision: 911000012 had five.

**Fix.** Where headquarters has been told `not_dated`, that stands until late samples come or the farm can speak for the span (`uplink/told.go`).
A new leader knew nothing of what was told, and said `not_arrived` once. Headquarters now lists such gaps in its Welcome, beside what it holds.
Giving `not_dated` from the ledger would need no memory, but the ledger has only a backlog's first leap. To have headquarters keep the reason as it stores a piece would cost a read for each held one.

**Test.** `TestAStalledBacklogsPauseStaysUndatedUntilItsEnd` had four revisions without it, and has two.
`TestAStalledBacklogsPauseStaysUndatedUnderANewLeader` was the expected failure. Of eight times for the leader's death, only the two after the backlog had gone on showed it.
