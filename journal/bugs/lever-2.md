# lever-2: after a restore, an alert of a lost rule first got an empty partial record

**Found by** an independent test of the operator's tools, with alerts that were raised while HQ was down.

**Cause.** Only an alert that HQ had had before waited for its farm to give the rule back.

**Fix.** After a restore, all do.

**Test.** `TestAFarmGivesBackTheRuleThatARestoreHasLost` in `internal/hq`, which had wanted the empty record.
