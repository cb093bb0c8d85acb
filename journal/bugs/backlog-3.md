# backlog-3: a backlog that the farm paced passed for a slow clock

**Found by** an independent test of the [gate](../backlogs.md), before any release had that.

**It showed** when 180 field gateways with right clocks sent 25-minute-old backlogs to three edges on one core. 52 alerts stood 25 minutes from their true times.

**Cause.** A backlog whose share is about the clock's own pace keeps one lag, as a live source does.

**Fix.** An entry says if its connection has spent over a quarter of its time waiting for the farm, or is new and some connection has just been held. One that is also over ten minutes late is never taken for live. The same run then had no wrong alert.
A slow clock that is first seen while the farm paces it is placed once that ends.

**Test.** `TestABacklogThatTheFarmReadsAtTheClocksPaceIsNoSlowClock` in `internal/edge/dating`.

**Left.** With a new connection for each write of line protocol, 76 gateways on one core still had 6 alerts at wrong times. They had 37 before new connections were marked. An independent run of the same test after that change had 67, so it may gain nothing. The guess is that a write which goes straight to the front is still unmarked.
`TestKnownEveryWriteOfAGatewayThatReconnectsIsPaced` shows such writes, but not the wrong times.
