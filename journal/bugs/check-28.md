# check-28: `if it is on #30 min` still waits 30 minutes

**Found by** an independent test of the fix of [conn-1](conn-1.md), which took any word that is no unit for a name.

**Fix.** A `#` also begins a comment if a time or a count follows it, since no name's number is one.

**Test.** `TestCases`, under "So may one after a test that has no number".
