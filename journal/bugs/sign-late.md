# sign-late: a late sign of life dates a silence up to 1 s late

**Found by** the work on [parked frontiers](../parked-frontiers.md).

**Cause.** A switch is heard on each whole second at which its gateway is. A sign that comes over 250 ms late counts for a second from its arrival, so that it meets one (`addSign` in `edge/series/notice.go`).

**Open.** One fix was weighed, and none was built. To hear the switch at the arrival itself would leave the whole seconds between two late signs to be filled in behind the frontier.
Each message of a gateway that flushes once a second would then be late input, which is [lull-1](lull-1.md) again.

**Test.** `TestKnownASwitchIsNotHeardAfterItsLastSignHasCome` is an expected failure.
