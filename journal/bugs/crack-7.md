# crack-7: After a restore, a pager's incident that was opened since the backup is never resolved

**Found by** an independent test of the latest fixes. 0.4.0 does the same.

**It showed** as two triggers with different keys, and one resolution.

**Cause.** `incidentsByFarm` (internal/hq/hook/wait.go) puts the time in an incident's id, and the restore loses the first.

**Open.** No fix has been tried.
