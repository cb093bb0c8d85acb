# restore-6: after a restore, doctor's test rule took a lost rule's id

**Found by** an independent test of the operator's tools.

**It showed** when a real critical alert turned into "TEST of farm 1", and `doctor` passed on its strength.

**Cause.** Adding a rule respected the floor that a restore sets, and adding a test rule didn't.

**Fix.** The floor is in `LastRuleID`, which both use.

**Test.** `TestARestoreGivesNoSensorAnotherOnesID`, in `internal/hq`, checks the next rule's id too.
