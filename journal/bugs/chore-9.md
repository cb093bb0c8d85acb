# chore-9: `rules export` wrote the rule of a running test alert

**Found by** an independent test of the operator's tools.

**How it showed.** Applying the untouched folder later added that rule as an ordinary one.

**Cause.** The API did not say which rule was a test's.

**Fix.** A rule has `test`, and the export leaves those out.

**Test.** `TestAnExportLeavesOutTheRuleOfATestAlert`.
