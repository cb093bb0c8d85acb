# keeper-9: a signed case said that a rule watched through time whose changes a restore had lost

**Found by** an independent test of the operator's tools.

**How it showed.** A rule was removed after a backup, and a turbine overheated. After the restore, `watching.csv` said `watching` for that time.

**Cause.** The backup's last version was carried on to the restore.

**Fix.** The restore's entry in a rule's history has the time when the backup last heard a farm, and the span from then is `not known`. A disk image is found out only once farms have been heard again, so there the span runs from the rule's last known change.

**Tests.** `TestARulesHistorySaysWhatARestoreMayHaveLost` and `TestACaseDoesNotSayThatARuleWatchedThroughWhatARestoreHasLost`.
