# alert-8: a confirmed alert becomes provisional again

**Found by** an independent test under load, with slow disks.

**Cause.** A commit that was given up was applied all the same. The task made its next finding from a replica that lacked it, and the ledger took any standing over any other.

**Fix.** The ledger passes over a provisional finding of an alert that is decided. The task says its next word once its replica has caught up.

**Tests.** `TestAFindingFromAStaleReplicaTakesBackNoDecision`.
