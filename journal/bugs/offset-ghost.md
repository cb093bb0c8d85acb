# offset-ghost: an admin's offset raises and withdraws a second alert

**Found by** an independent test of [an admin's offset](../admins-offset.md), on real processes. The simulation shows it once a sync takes 30 ms.

**How it showed.** While samples moved, each alert was raised again 1 ns after its old time, and then withdrawn.

**Cause.** A move logs the copies, waits for two disks, and then voids the originals. Meanwhile the copies lie on other originals, and a review read both. The copy had come first, so the original was served 1 ns later, which is another alert.
A rule on rates or changes could ring anywhere in such a mixture.

**Fix.** While it moves samples, a lane's primary gives no task the spans in which copies lie on originals (`noteOverlaid`). The task asks again.

| Not chosen | Why |
|---|---|
| Hold back the report of late input | An entry is not safe until it is listed, and an audit lists strays too |
| No review during any move | A step back's copies lie on nothing, and its alerts would wait for a report more |

**Cost.** Reviews of those spans wait for the move's second sync.

**Left.** If the primary fails between the two, the next serves the mixture until it has finished the move. An alert on that is provisional.

**Test.** `TestAMoveRaisesNoAlertOnTheWay`. Its story had eight alerts before.
