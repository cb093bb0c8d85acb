# seed-71310088: a step back in a backlog was never put right, and hid an alert

**Found by** the [narrowed checks](loose-checks.md).

**It showed** thus. A gateway was cut off for 70 s, and its clock stepped back 12 s in that. Its second run stayed over the first for good.
A rolling mean then took both, and a true alert from just before the step was withdrawn. The check said that the alert's samples were dated rightly, which was so: others lay among them.

**Cause.** The backlog's first message followed on, so it was settled, with a delay of 69 s. The watch kept the least delay of the last 30 s as the gateway's usual one, and an outage ran that out.
When the second run had gained on that message, it looked like resends that had caught up. The doubt ended, and the logs were never looked at.

**Mended.** The usual delay falls at once, and rises only to one that has held for 10 s (`edge/dating/delay.go`).
A first try kept the doubt while a late sensor had two runs. That mended 35 of the 53 stories that fail, of 80. In those of the rest that were traced, the same false delay had the second run trimmed as a resend.
The alert now waits for live samples, which is [clock-11](clock-11.md).

**Seed 71304073** lost an alert in the same way, for another cause: flushes that come newest first were never taken for live. In 14,400 stories of a step back, that left 2,940 with a wrong offset, and now leaves none.

**Tests.** `TestAStepBackInASlowBacklogStaysInDoubtUntilItIsLive`, `TestAStepBackInASlowBacklogIsPutRight` and `TestAStepBackIsPutRightIfEachFlushComesNewestFirst`.
