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

**A second attempt** moved no will. The next connection looked for it in the logs, and an older report made the value unknown. With a clock over 2 s slow that lasted until the next change, and the test came to accept it.

**Fix.** A will holds until the next report arrives. The gateway's latest value then holds again, whatever its time (`lastvalue/will.go`). [unsure-values](../unsure-values.md#wills) has the options.

**Tests.** `afterwill_test.go` and `TestAReportFromASlowClockEndsAWill`, in `internal/edge/ingest/mqtt`, want a known value. `TestNoStampsMoveAWill` and `TestMeansThatAreStampedWithTheirStartDoNotBackdateAWill` keep the guess out.
