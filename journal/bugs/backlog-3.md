# backlog-3: a backlog that the farm paced passed for a slow clock

**Found by** an independent test of the [gate](../backlogs.md), before any release had that.

**It showed** when 180 field gateways with right clocks sent 25-minute-old backlogs to three edges on one core. 52 alerts stood 25 minutes from their true times.

**Cause.** A backlog whose share is about the clock's own pace keeps one lag, as a live source does.

**Fix.** An entry says if its gateway has spent over a quarter of its time waiting for the farm. One that is also over ten minutes late is never taken for live. A slow clock that is first seen while the farm paces it is placed once that ends, or [after 100 s](seed-64000146.md).
The waits are a connection's at the gate, and all waits for a backlog's answers, of any connection with the same credentials and host. One of over 0.5 s counts for 10 s, since the next writes may go to other edges.
MQTT first had only the gate's, and a client that waited for each PUBACK was moved by 25 minutes, with one connection or many. It now counts a connection's first answer, and any that ends a silence of 250 ms.
Shorter silences don't count, since on slow disks a live client's every pause ends in an answer, and its slow clock would never be placed.

**What failed.** Marking a new connection if another had just been held. A small write never waits at the gate, so it was never marked, and slow answers paced it all the same.
With 76 gateways that connect for each write, and one core, that had 6, 67 and 109 alerts at wrong times in three runs. Going by the sender had none, in one run.

**Tests.** `TestABacklogThatTheFarmReadsAtTheClocksPaceIsNoSlowClock` in `edge/dating`, and `TestABacklogThatTheFarmsAnswersPaceIsNoSlowClock` in `edge/ingest/influx` and `mqtt`.
