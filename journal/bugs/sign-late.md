# sign-late: a late sign of life dates a silence up to 1 s late

**Found by** the work on [parked frontiers](../parked-frontiers.md).

**Cause.** A switch is heard on each whole second at which its gateway is. A sign that comes over 250 ms late counts for a second from its arrival, so that it meets one (`addSign` in `edge/series/notice.go`).
So does one whose span only begins that early. A sweep showed that on a prompt gateway, where this had been thought to need a late message.

**Fix,** for the prompt gateway. A sign of periodic samples whose end is on time, and which spans a second or so, gets no such second. The next one joins it, and the frontier waits for that as it does for any sign.
`TestASwitchDoesNotPutOffTheSilenceOfAPeriodicSensorBesideIt` was the expected failure.

**Open,** for late messages and longer flushes. Those may be over 3 s apart, so each must meet a whole second by itself.
To count the second before the arrival would put hearings behind a frontier that another gateway drives, which is [lull-1](lull-1.md) again. To ask whether the last sign was near would depend on the order in which entries are read.
`TestKnownASwitchDoesNotPutOffTheSilenceOfAGatewayThatIsSlowToFlush` is an expected failure.
