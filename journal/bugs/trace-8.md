# trace-8: `verify` failed an untouched export of a true alert

**Found by** an independent check of clients' requests against the promises.

**It showed** for an alert that a cut-off edge had also raised, under an older version of its rule.

**Cause.** Such an alert is a twin, with an id of its own. `verify` worked out only the plain id.

**Fix.** It accepts either. Both bind the alert's place, rule, severity and time, and exports that were already made verify too.

**Test.** `TestATwinsExportVerifies`.
