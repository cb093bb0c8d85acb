# keeper-11: after a disk image, `backup` replaced a folder's later backup

**Found by** an independent test of the operator's tools.

**How it showed.** A case's only copy was in the folder. No samples had been saved between the image and that backup.

**Cause.** The check went by the packs and by the ledger's index, which heartbeats soon push past the backup's.

**Not chosen.** Comparing the record of restores works only if a farm has shown that HQ went back.

**Fix.** Each start of a machine writes a random key, and then the index at which that was written. A backup that lacks such a key from before its own index is of another history. The check now reads the old backup's index as far as its records.

**Left.** The key is written a few entries after the start, so a backup from within seconds of the image passes. The index that the disk had at the start would be exact for one machine, but would refuse a sound backup that was made while one of three was down.

**Tests.** `TestABackupOfRecordsAloneIsNotReplacedAfterADiskImage`. `TestKnownABackupFromJustAfterADiskImageIsNotReplaced` is an expected failure.
