# limit-1: a value at its limit counted as beyond it

**It showed** as a float32 0.95 that was `below 0.95`, a rolling mean of it that kept an alert from clearing, and a change from 62.4 to 64.4 that was `above 2`.

**Cause.** Binary values were compared exactly with decimal limits.

**Fix.** Tests, clears, counts and gates [allow for their inputs' rounding](../at-a-limit.md).

**Tests.** `rule/stage/testdata/scripts/rounding.txt`. Without the fix 16 of its 17 scripts fail. The other holds large whole numbers exact.
