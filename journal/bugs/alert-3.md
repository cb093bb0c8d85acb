# alert-3: clearing a warning also clears the critical alert before it

**Found by** an independent test of rules and the catalogue, on real processes.

**Cause.** A clear ended every earlier alert of its key, as if severities only rose. A new code may be milder. The task also ended the episode whenever its last alert was cleared.

**Fix.** The ledger leaves graver alerts. The task goes back to the last alert that is left, and ends the episode when none is.

**Tests.** `TestClearingANewCodeLeavesTheGraverAlertBeforeIt`.
