# peers-3: backups that could not be read showed as good

**Found by** an independent test against stand-ins for buckets.

**It showed** with a store that kept the framing of signed uploads. `fleet` showed no problem, and no backup restored.

**Cause.** A backup counted once it was sent, and pruning passed over one that it could not read.

**Fix.** Each object is read back and compared before it counts, and deleted if it differs. A kept backup that can't be read is a problem in health.

**Test.** `TestABackupCountsOnceItHasBeenReadBack` in `internal/hq/backup`.

**Cost.** Every byte that is sent to the bucket is read from it once.
