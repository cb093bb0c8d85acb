# tools-7: after a restore, records waited for samples that the farm's log had

**Found by** a later test of the operator's tools.

**It showed** with an alert that was collecting at the backup, and with one that came after it and was still active. Both stayed partial, while a snapshot by hand of the same time was complete at once.

**Cause.** The farm had ended their cuts before the restore, and only the alerts were asked for again.

**Fix.** After a restore, headquarters relays a cut to each open record's own farm. It does so too for each alert that a farm sends again, and that it had lost.

A machine that is put back from a disk image knows of no restore. So at every connection it asks for each open record from before its own start that the farm isn't working on.

**Test.** `TestARestoreAsksAgainForSamplesThatItHasLost` and `TestARecordThatWasCollectingInADiskImageIsAskedForAgain`, in `internal/hq`.
