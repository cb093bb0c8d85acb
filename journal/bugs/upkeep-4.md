# upkeep-4: a backup or restore that was cut short in the trends passed for finished

**Found by** an independent test of the operator's tools.

**It showed** in three ways. A machine started with 23% of its trends, `init --from` could not be run again, and a folder with 7% of them restored with status 0.

**Cause.** Trends were copied after the step that marks the work as done.

**Fix.** They are copied before it (`archive.Beside`). A folder lists its days, so a restore says if a file is missing or damaged. `init --from` also goes on if it was cut short after the restore itself.

**Test.** `TestARestoreIsNotFinishedBeforeItsTrendsAre` and `TestAFolderThatLacksTrendsDoesNotPassForAWholeBackup` in `internal/hq/backup`.

**Cost.** A backup to a folder fails as a whole if no machine gives its trends. The earlier one stays usable.
