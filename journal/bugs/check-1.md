# check-1: after a restore, a sensor that was added to a set took over a lost member's samples

**Found by** an independent test of the fix for [restore-1](restore-1.md).

**It showed** with a tag added to a set after the backup, and another in that place after the restore. A complete record had the first one's samples, and its last value raised alerts.

**Cause.** That fix kept whole kinds' ids, and not the places within a set.

**Fix.** A set may not grow until the farms have reported, and HQ notes the tags of the members that it has lost. An import that gives such a place another tag is refused, and says which to keep there. After a disk image, a set that is grown before its farm connects is not caught.

**Not taken.** Taking over the farm's larger set: the next import would then have renamed its last member, which is allowed.

**Test.** `TestARestoreGivesNoSensorALostPlaceInASet`, in `internal/hq`.
