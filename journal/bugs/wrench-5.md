# wrench-5: An HQ that was begun empty took over a bucket that had only 0.4.0's backups

**Found by** an independent test of the operator's tools.

**It showed** when the archive was lost, and HQ was begun empty with `backup` still set. The newest backup, which a restore takes, was then the empty one.

**Cause.** 0.4.0's backups name no site, and `mayFollow` passed over them so that an upgraded HQ could go on.

**Fix.** Only an archive that has a scheduled backup on record, or was restored, may follow them.

**Test.** `TestTheBucketBelongsToTheSiteThatTheFarmsGoTo` in `internal/hq/backup`.
