# caveat-32: Replacing a dead edge lists all its time away as unjudged, though the others judged it

**Found by** an independent test of the manual's stated limits.

All three alerts of that time were raised. This is over-caution, and `lost_disks` tells it from a budget's gap. Cause: `State.loseDisk` (internal/edge/state/lostdisks.go).

**Open.** No fix has been tried.
