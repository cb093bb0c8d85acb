# seed-92000952: a step back of whole flushes, in a shuffled backlog, is dated one flush late

**Found by** the [sweep of 0.6.0](../sweep-of-0.6.0.md). It fails in 5 orders of 13. Every answer ends up right.

**How it shows.** A gateway flushes every 5 s. Its clock steps back 10 s in a short outage, and the backlog comes in no order, with the flush at 60 s.
An alert is shown then, provisional and 10 s too early. Two messages have shown the step by 65 s, but the alert gets its true time only at 70.6 s. With another shuffle it has that at 60.6 s.

**Cause.** The second run's stamps end at 50.02 s in that flush, which also has the first run's last, of 50.12 to 50.32 s. If the two come side by side, the watch makes one piece of both (`Sent.absorb` in `edge/dating/watch.go`).
The flush at 65 s begins at 50.12 s again, so it can only join the first run. The second run's lag has then been met once, and no look is called for until 70 s.
[seed-87000011](seed-87000011.md) mended a like mistake among the joints, which never see these two pieces apart.

**Open.** Keeping the two pieces apart in the watch would bring the look at 65 s, which is still 1 s late: the alert is due within the shuffled flush, where a step has no first answer. So that was not built. The seed is its test.

It passed in order 0 shortly before 0.7.0, with no fix made for it.
