# alert-10: a hang-up during doctor's test left its rule for good

**Found by** an independent test of the operator's tools.

**It showed** when `doctor --test-alert` got SIGHUP. The rule and its active warning stayed.

**Cause.** Only `doctor` removed the rule.

**Fix.** HQ's leader removes any test rule that is over six minutes old, which is longer than `doctor` waits.

**Test.** `TestATestRuleThatNobodyEndsIsRemoved`, in `internal/hq`.
