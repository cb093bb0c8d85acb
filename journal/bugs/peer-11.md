# peer-11: a limit with no unit before one in MW was not questioned

**Found by** an independent test of the rule language, as a lead.

**It showed** as `warn if above 1.5 | alert if above 2 MW` running with 1.5 kW. In the other order it was questioned.

**Cause.** An earlier limit was held against a later one only for temperatures.

**Fix.** It is too if it is under a hundredth of the later one.

**Test.** The last case of `internal/rule/lang/testdata/cases.txt`.
