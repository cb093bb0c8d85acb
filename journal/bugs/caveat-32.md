# caveat-32: Replacing a dead edge marks its whole 52 s as `unjudged`

**Found by** an independent test of the manual's stated limits.

All three alerts of that time were raised. This is over-caution, and `lost_disks` tells it from a budget's gap. Cause: `State.loseDisk` (internal/edge/state/lostdisks.go).

**Open.** No fix is in force.
