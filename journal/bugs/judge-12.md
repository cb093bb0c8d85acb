# judge-12: a value on trends alerts when it is only at its limit

**Found by** an independent test of rules and trends. A change from 62.3 to 64.3 was `above 2`, with the value 2.0000038.

**Cause.** Trends had their own comparison, which allowed only for the limit's rounding.

**Fix.** They carry each value's size through the steps, and use the live steps' functions for that and for the comparison. Counts do too.

**Test.** `TestAValueAtItsLimitRaisesNoAlert`.

**Cost.** Up to half as much memory again, from a rule's first subtraction on.
