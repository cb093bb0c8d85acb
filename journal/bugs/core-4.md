# core-4: a rolling step forgets values that are in force

An independent test of the core found it, with no fault. Three bearing temperatures reported on change. `group by turbine | rolling max 10s` cleared its
alert while one bearing stood at 120, and `rolling mean 10s` rang on a mean of 59.

**Cause.** A window held only real samples, and fell back on the latest values only if the whole group had none. So one busy member hid all the quiet ones,
while the roll call had them as present. A periodic member slower than the window dropped out in the same way. On one sensor, `rolling min 1 min` rose at the moment of a change.

**Fix.** A first step with `Holds` counts a member's latest value at each tick in which it has no sample. That is what the same values give when sent at 10 Hz.
Adding only the value at the window's start would have mended `max` and `min`, but left a mean weighted by how often each member changes.
The consumed range always has the sample before the window. The causes already reached that far.

**Older rules.** Headquarters and `verify` recompute from the stored plan, so a plan without the field keeps its arithmetic. A farm before 0.3.0 would drop the field and
break its seals, so such a rule is withheld from it, and the coverage says so. An import therefore leaves a stored rule's arithmetic alone. Headquarters brings the new one to each farm that is upgraded: see [check-22](check-22.md).

**Cost.** A rule stored by an earlier release stays wrong on a farm until that is upgraded. A rule with the field does one more look at each member a tick.
`rules try` on a farm before 0.3.0 uses the old arithmetic.

**Tests.** `TestAWindowKeepsTheValuesInForce`, `TestRandomRulesThatCountValuesInForce` (against the reference, after a restart, and from the causes alone),
`TestARuleThatCountsValuesInForceWaitsForItsFarmsUpgrade` and `TestAStoredRuleKeepsItsArithmeticUntilItIsSavedAgain`.
