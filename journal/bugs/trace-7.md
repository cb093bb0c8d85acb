# trace-7: a shown alert vanished if its rule was put on trial

**Found by** an independent check of clients' requests against the promises.

**It showed** when a cut-off edge showed an alert of a rule that had just gone on trial. Once it was back, every machine answered 404.

**Cause.** An id has no version in it, so the trial's hidden alert had the same one, and the notice counted as committed.

**Fix.** A trial's alert doesn't stand for a notice. The ledger drops it, and commits the notice as withdrawn, like any of a version that was not in force. The trial counts its own again as a twin.

**Test.** `TestATrialDoesNotSwallowAnAlertThatACutOffEdgeHasShown`.
