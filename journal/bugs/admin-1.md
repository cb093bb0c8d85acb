# admin-1: the advice for a lone machine's damaged log left it down

**Found by** an independent test of the operator's tools.

**It showed** as "move it away to go on without its latest changes". Done as told, the machine waited for ever for others to admit it. A damaged index gave only the database's own error.

**Cause.** The advice was older than the guard that keeps a machine which has had a group from beginning an empty one. It was also untrue: the index is written out seldom, so "latest changes" can be all that there is.

**Fix.** Both errors say to restore a backup, or to begin the farm's ledger again. The runbook has what is left to do with no backup, and what that loses.

**Test.** `TestADamagedLoneHeadquartersGivesAdviceThatWorks`, in `internal/cli/install`, which also follows the advice.
