# caveat-32: Replacing a dead edge lists all its time away as unjudged, though the others judged it

**Found by** an independent test of the manual's stated limits.

All three alerts of that time were raised. This is over-caution, and `lost_disks` tells it from a budget's gap. Cause: `State.loseDisk` (internal/edge/state/lostdisks.go).

**Open.** No fix has been tried.
An edge that was cut off, and heard gateways of its own, looks the same to the others as a dead one. To narrow the span, the ledger would have to keep which turbines the others had heard in it.
