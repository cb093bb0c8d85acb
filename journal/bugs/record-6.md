# record-6: an alert that retention had deleted came back

**Found by** an independent test of the operator's tools.

**It showed** when somebody acknowledged it at the farm. HQ made a new row, whose revision 1 was partial.

**Cause.** HQ took any alert that it lacked for one that a restore had lost.

**Fix.** Retention records how far it has deleted. A cleared alert from before that, which the farm sends again, is acknowledged and not stored.

**Test.** `TestAnAlertThatRetentionHasDeletedStaysDeleted`, in `internal/hq`.
