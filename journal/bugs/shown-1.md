# shown-1: a switch counts as changing for up to a second

**Found by** a property test that holds rules on a report-on-change value to the same signal sampled at 1 kHz. 84 of 1,500 draws differed, nearly all with `changes`.

**Cause.** The test stayed met until the value's next restatement, so the clear time began up to a second late. Once a sensor chatters, only a new episode rings, so alerts were missed or moved.

**Fix.** The value is restated to the tests 1 ms after each change.

**Test.** `TestAValueThatReportsOnChangeAlertsAsIfItWereSampledFast`. It also showed that the first fix of [left-206](left-206.md) could credit a code to a member that hadn't rung for it.

**Cost.** Such alerts end up to a second earlier.
