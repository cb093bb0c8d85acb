# peers-4: one 404 while pruning destroyed a kept backup

**Found by** an independent test against stand-ins for buckets.

**It showed** when a proxy answered one read with a bare 404. The parts that only that backup needed were deleted.

**Cause.** A backup that could not be read was taken to need no parts.

**Fix.** No part is deleted unless every kept backup has been read. Only those that can be read count towards the six.

**Test.** `TestNoPartIsDeletedUnlessEveryKeptBackupWasRead` in `internal/hq/backup`.

**Cost.** While a damaged backup is kept, which is a week at most, the bucket only grows.
