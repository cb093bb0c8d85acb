# again-13: a backlog that drains slowly passes for a clock that was put right

**Found by** an independent test of the fix of [check-16](check-16.md).

**It showed** on a clock that was 5 s fast, after an outage of 8 s, with a gateway that caught up at 10%. Samples stayed misdated, records gave untrue reasons, and one episode had two alerts.

**Cause.** While its delay is about the clock's error, a backlog looks on time, and 2 s of that ended the offset. Since that fix, such an end also parts the samples before it from those after, so they were never dated again together.

**Fix.** If the times have run on with no step, they must be on time, with one delay, for 30 s.

**Two worlds.** A backlog that drains by under 2% is the same input as a clock put right in a pause. An offset that ends with no break leaves the samples `estimated`.

**Tests.** `TestABacklogThatDrainsSlowlyIsNoClockPutRight` and `TestATimeThatTheInputCannotSettleIsMarked`.
