# witness-4: an alert stayed pending at headquarters if its rule went on trial

**Found by** an independent test of the core, on real processes.

**It showed** when a parted edge told headquarters of an alert of a rule that had just gone on trial. It never got a snapshot id.

**Cause.** That of [trace-7](trace-7.md): the ledger dropped what headquarters handed back.

**Fix.** The same.

**Test.** `TestATrialDoesNotSwallowAnAlertThatACutOffEdgeHasShown`.
