# sign-late: a late sign of life dates a silence up to 1 s late

**Found by** the work on [parked frontiers](../parked-frontiers.md).

**Cause.** A switch is heard on each whole second at which its gateway is. A sign that comes over 250 ms late counts for a second from its arrival, so that it meets one (`addSign` in `edge/series/notice.go`).
So does one whose span only begins that early. A sweep showed that on a prompt gateway, where this had been thought to need a late message.

**Open.** One fix was weighed, and none was built. To hear the switch at the arrival itself would leave the whole seconds between two late signs to be filled in behind the frontier.
Each message of a gateway that flushes once a second would then be late input, which is [lull-1](lull-1.md) again.

**Test.** `TestKnownASwitchDoesNotPutOffTheSilenceOfAPeriodicSensorBesideIt` is an expected failure.
