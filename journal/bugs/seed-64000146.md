# seed-64000146: on slow disks, a clock that was an hour slow was never corrected

**Found by** a sweep of the simulation. 64000360 is the same.

**It showed** as missed alerts, for as long as the disks stayed slow.

**Cause.** [backlog-3](backlog-3.md) took no source for live that was over ten minutes late while the farm paced it. A slow clock's samples are a backlog to the taker.
So a live gateway that waited 400 ms for each answer was paced for good.

**Fix.** A paced source counts as live once it has kept one lag, within 0.5 s, for 90 s (`edge/dating/paced.go`). A backlog that gains or loses 0.6% on the clock does not.
One that is closer than that is the historian that is steadily late, and is marked `estimated` in the same way. Two minutes was tried first, and outlasted the snapshots' wait.

Its alerts then came about 100 s after the step, which [seed-93000813](seed-93000813.md) mends.

**Tests.** `TestALagThatOutlastsTheFarmsPaceIsASlowClock` and `TestASlowClockIsPutRightOnSlowDisks`.
