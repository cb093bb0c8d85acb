# tools-10: after a restore, alerts of a lost version of their rule had empty records

**Found by** a later test of the operator's tools.

**It showed** with an alert that was raised while headquarters was down, when a turbine had been added since the backup. Its record was partial, had no samples, and listed nothing.

**Cause.** Every import gives every rule a new version. Without that version and its catalogue, headquarters can't tell what a snapshot should hold, and it never asked the farm, which has both.

**Fix.** It still saves that empty revision at once. Within 10 s it asks the farm for the rule and the catalogue, checks them, and keeps them apart from its own, so that they never come into force. The record then gets its next revision. This needs the farm on 0.3.0.

**Not taken.** Holding the alert back until the answer has come. The answer would queue behind the alerts that wait for it.

"Get more" of such an alert was still refused, for want of its catalogue. It now has the one that the farm gave back.

**Test.** `TestAFarmGivesBackTheRuleThatARestoreHasLost` and `TestMoreOfASnapshotCanHaveACatalogueThatOnlyItsFarmKept`, in `internal/hq`.
