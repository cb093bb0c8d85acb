# witness-2b: If an edge that is parted from the others tells headquarters of an alert's end, and never returns, headquarters keeps that end even if the farm finds the alert still active

**Found by** an independent test of the core, which checked its record against the promises.

**Open.** No fix has been tried.
