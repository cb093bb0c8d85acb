# witness-2b: If an edge that is parted from the others tells headquarters of an alert's end, and never returns, headquarters keeps that end even if the farm finds the alert still active

**Found by** an independent test of the core, which checked its record against the promises.

**Cause.** Headquarters handed an alert back to its farm only if it had no snapshot id. The ledger never heard of an end that only headquarters had, so it had nothing to revise.

**Fix.** Such a row is listed as `EndPending`, and handed back every 10 s until the ledger has revised the alert. The ledger takes the end and has that time judged again, which takes a false one back.

**Test.** `TestAnEndThatOnlyAPartedEdgeHasToldIsHandedBack`. The bug was found by reading, and no run has shown it.
