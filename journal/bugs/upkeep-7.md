# upkeep-7: the old site came back, and its stale archive became the newest backup

**Found by** an independent test of the operator's tools.

**It showed** in a restore, dated seconds ago, that lacked a rule, a user and a held snapshot of the new site.

**Cause.** The bucket was checked only for another fleet's backups.

**Fix.** A backup says which incarnation of the archive made it, and when that last heard from a farm. A site backs up only if no other in the bucket has heard from one later or, if equally late, was restored later. One that was begun empty never follows another.

**Test.** `TestTheBucketBelongsToTheSiteThatTheFarmsGoTo` in `internal/hq/backup`.

**Cost.** After a restore with `--before`, backups fail until a farm has connected.

**Not chosen.** If the latest restore always won, a test restore that somebody starts would stop the working site's backups.
