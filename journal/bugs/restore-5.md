# restore-5: a farm that was put back from a disk image gave a snapshot's id again

**Found by** an independent test of storage.

**It showed** on a farm of one edge. A new alert got the id of a saved snapshot, which then had two members.

**Cause.** An id was a random word that the farm drew once, and a count. The image took the count back.

**Fix.** Each command that can raise an alert brings a fresh random word. So a farm's ids no longer share their middle part.

**Not taken.** Drawing it at each change of view. A notice can be committed before a restarted edge's first view.

**Test.** `TestALedgerThatGoesBackGivesNoSnapshotIDAgain`, in `internal/edge`.
