# seen-8: a rule that could not be tried showed "0 alerts"

**Found by** a trial of the pages and checks, as an operator would use them.

**It showed** on a farm that the rule leaves out, or with a hold longer than the data. `only while` on a sensor that none of its turbines has checked as `ok`.

**Cause.** The headline was a plain sum, and one judged sample counted as tested.

**Fix.** A place is tested only if it had data for the rule's windows and shortest hold. The headline counts only those. The check asks about such a condition.

**Test.** `TestAHoldLongerThanTheDataIsNotTested` in `edge/rehearse`, `TestASensorThatNoWatchedTurbineHasIsQuestioned` in `rule/lang`, and one in `pages/test/handover.test.js`.
