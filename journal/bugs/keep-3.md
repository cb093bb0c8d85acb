# keep-3: a will outranked the next connection's report

**Found by** an independent test of the core, with no fault of any machine.

**It showed** when a gateway reconnected 0.2 s after its connection ended, and reported `door=1` with a time in whole seconds, or 0.5 s slow. The door read the will's 0 until its next change, and a gated alert was missed.

**Cause.** The will is dated by the farm's clock, and ordered against times of the gateway's.

**Tried, and taken out.** We dated the will by the gateway's clock: earlier by the least lag of its connection's samples, and by a second more if their times were whole seconds.
That mended this case, but a lag can't tell a slow clock from a buffer, so it gave wrong answers with right clocks. Independent tests found each of these.

| Lag taken from | What went wrong |
|---|---|
| All the connection's samples | Ten-minute means that were stamped with their start put a will before a true alert, which was withdrawn (retry-3) |
| Only the will's sensors | This bug came back for a clock that was 5 s slow (retry-6, relive-6) |
| Those, confirmed by a second message or by other sensors | Buffered changes withdrew a true alert ([relive-1](relive-1.md)) |
| Whole seconds | A will came before its gateway's last change ([relive-5](relive-5.md)) |

**Fix.** No will moves. The fact to go by is that a later connection has reported the sensor, so that connection acts (`ingest/field/afterwill.go`). If its first report has a time that a will could follow, it asks the logs whether one is in force.
A new change that is within 2 s of its arrival is then dated on arrival, with an offset. An older one keeps its time, and the will's value is unknown from its arrival until a change that is dated after the will.

| Also weighed, for an older report | Why not |
|---|---|
| Void the will | A resend would withdraw the true alert of an hour's absence |
| Give it the least offset that follows the will | That erases the absence too, and misdates a right clock's backlog |
| State its value again on arrival | A backlog would play its pulses twice |

**No more is possible for the older one.** A clock that is 12 s slow, and a right one's backlog whose later changes are still to come, send the same. So do a resend and a new report with the same time.

**Cost.** Such a first report waits for a look in the logs: up to 0.5 s while an edge hangs. A right clock's new report doesn't. A will that is only on edges which are away is missed, and holds.

**Tests.** `afterwill_test.go` in `internal/edge/ingest/mqtt`, and the same on real processes. `TestNoStampsMoveAWill` and `TestMeansThatAreStampedWithTheirStartDoNotBackdateAWill` keep the guess out.
