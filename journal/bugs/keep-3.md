# keep-3: a will outranks the next connection's report

**Open. Found by** an independent test of the core, with no fault of any machine.

**It shows** when a gateway reconnects 0.2 s after its connection ended, and reports `door=1` with a time in whole seconds, or 0.5 s slow. The door reads the will's 0 until its next change, and a gated alert is missed.

**Cause.** The will is dated by the farm's clock, and ordered against times of the gateway's.

**Tried, and taken out.** We dated the will by the gateway's clock: earlier by the least lag of its connection's samples, and by a second more if their times were whole seconds.
That mended this case, but a lag can't tell a slow clock from a buffer, so it gave wrong answers with right clocks. Independent tests found each of these.

| Lag taken from | What went wrong |
|---|---|
| All the connection's samples | Ten-minute means that were stamped with their start put a will before a true alert, which was withdrawn (retry-3) |
| Only the will's sensors | This bug came back for a clock that was 5 s slow (retry-6, relive-6) |
| Those, confirmed by a second message or by other sensors | Buffered changes withdrew a true alert ([relive-1](relive-1.md)) |
| Whole seconds | A will came before its gateway's last change ([relive-5](relive-5.md)) |

**Not tried.** The fact to go by exists only once the next report has come: the same client has connected again. A reader could then void a will that is dated after that report.
That needs wills to be marked in the log with their client, and a rule for a backlog from before the will.

**Tests.** `TestKnownAWillComesBeforeTheNextReportOfASlowClock` is expected to fail. `TestNoStampsMoveAWill` and `TestMeansThatAreStampedWithTheirStartDoNotBackdateAWill` keep the guess out.
