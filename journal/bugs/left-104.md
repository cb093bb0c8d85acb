# left-104: Retiring an edge takes the last good copy

**Found by** an independent test of what earlier fixes had left.

One bit is bad on the other edge, and unread. `retire` agrees, and 500 acknowledged samples are `disk_failed`. With no retirement (`stay`), the record is complete.
Cause: `poll.spare` (internal/edge/keep/leave.go) trusts the census, which counts an unread copy as good. `join --replace` uses the same check.

**Open.** No fix is in force.
