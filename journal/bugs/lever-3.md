# lever-3: an alert that was collecting at a restore sent no `snapshot_saved` for a partial record

**Found by** an independent test of the operator's tools.

**Cause.** Every alert that a farm sent again was taken to have had its first record.

**Fix.** Its first record after the restore is announced, as a complete one always was.

**Cost.** That may be a repeat.

**Test.** `TestAnAlertThatARestoreLostIsSaidToBeSavedThoughOnlyInPart` in `internal/hq`.
