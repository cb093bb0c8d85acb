# trace-5: a snapshot by hand was complete without a change that the farm had

**Found by** an independent check of clients' requests against the promises.

**It showed** when a late change and a backlog both came while the link was down. The backlog crossed first, and that revision was complete with the door shut.

**Cause.** `outdateUnfinished` passed over snapshots by hand, so nothing told headquarters that late changes were on their way.

**Fix.** They are marked as alerts are, also for samples that are being moved. Entries of release 0.4.0 replay as before, since `Command.Logic` is zero in those.

**Test.** `TestAFilledGapDoesNotCompleteASnapshotByHandBeforeItsLateChanges`.
