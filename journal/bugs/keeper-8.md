# keeper-8: an HQ that was put back from a disk image backed up over its later backups

**Found by** an independent test of the operator's tools.

**How it showed.** Within 5 s of its start, the image was the bucket's newest backup. A restore then lacked later cases and verdicts, unsaid, and six backups later the good one was deleted.

**Cause.** Any backup of the same incarnation could be followed, and an image keeps that.

**Not chosen.** Comparing the time of the last recorded backup misses an image with only one after it, and refuses for good if a clock steps back.

**Fix.** The archive counts each backup before it can be found in the bucket, and the backup has that count. A bucket with a higher one is refused, and health says to restore or name another folder. Until then HQ has no new backups.

**That fix first made a bug,** which an independent test of it found. A machine that was paused in mid-backup wrote its old count on waking, and the bucket was then refused for good. The write now wants the count unchanged.

**Tests.** `TestADiskImageDoesNotBackUpOverLaterBackups` and `TestABackupThatOthersHaveOvertakenLeavesTheCountAlone`.
