# trial-2: `verify` doesn't hold the samples against the alert

**Found by** an independent trial from the manual alone.

**Cause.** Only steps were recomputed.

**Fix.** It works out the tested value as headquarters does. The raw channels' digests are not compared: they cover whole pieces, which may reach beyond the export, and whoever rewrites a checksum can rewrite those. Only a signature would catch a change of any other sample, and the manual says so.

**Test.** `TestTheSamplesOfARuleWithNoStepsMustGiveItsAlertsValue`.
