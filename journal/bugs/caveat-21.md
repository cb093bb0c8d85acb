# caveat-21: `doctor` passes a lone HQ that has no backup

**Found by** an independent test of the manual's stated limits.

**Fix.** It warns of a lone HQ that has made no scheduled backup. That is no failure, since backups by hand leave no trace in the archive.

**Test.** `TestALoneHeadquartersWithNoBackupIsAWarning` in `internal/cli/doctor`.
