# upkeep-13: after a restore, a complete revision 1 came back empty

**Found by** an independent test of the operator's tools.

**It showed** with a rule that was newer than the backup. The samples came in revision 2.

**Cause.** HQ saved a void record at once, and asked the farm for the rule afterwards.

**Fix.** An alert that is sent again stays `collecting`, in a list of its own, until its farm has answered. It gets the void record only if the farm lacks the rule.

**Test.** `TestARecordWhoseRuleARestoreHasLostComesBackAsOneRevision` in the simulation.
