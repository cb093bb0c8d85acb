# field-8: backups that the bucket did not list counted as good

**Found by** an independent test, with a store that takes objects and gives them back, but whose lists are empty. `fleet` said "backed up 9s ago", and `restore` that there was no backup.

**Cause.** A backup was read back by its name, while a restore finds it in a list.

**Fix.** A backup counts only once the restore's own search (`Bucket.latest`) gives it. That is tried five times, a second apart, since some stores' lists lag. Otherwise it is a problem in `fleet`, and is tried again.

**Test.** `TestABackupCountsOnceARestoreWouldFindIt`.
