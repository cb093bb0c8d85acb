# check-31: during an upgrade, renaming a rule takes it off a farm that is still on 0.2.0

**Found by** an independent test of the fix of [core-4](core-4.md), which caused it. An import that added a report-on-change sensor did the same. A true alert was cleared, and the next was missed.

**Cause.** Any edit compiled the rule again, with the new arithmetic, and such a rule is withheld from older farms.

**Fix.** While a rule watches a farm that is known to run an earlier release, headquarters stores it with the earlier arithmetic. The rule then says that it should be saved again.

**Test.** `TestAnEditTakesNoRuleFromAFarmThatIsNotUpgraded`.
