# upgrade-8: a farm of 0.3.0 that connected late misread a rule with a new step

**Found by** reading, as the steps were added.

**It showed** in a test. A rule with `only within 5s after faulted` was saved before a farm had ever connected. The farm then said that it ran 0.3.0, and got the rule. That release drops the field, and so runs it as `only while faulted`. Coverage said that the farm was watching.

**Cause.** The only guard was the refusal of an edit, by the farm's last health. A farm that has not reported has none.

**Fix.** HQ leaves such rules out of what it sends to a farm whose hello says 0.3.0, and out of the digest that it expects from it. After the farm's upgrade its digest differs, so it gets them as in [upgrade-3](upgrade-3.md). Until then coverage names the farm and the step, and `waiting_farms` lists it.
`rules try` had no guard at all, and now refuses such a step on such a farm.
The refusal of an edit now looks only at the rules that are being saved. It had looked at all, so that one such rule would have blocked every other edit and import.

**Not taken.** Refusing new steps until every farm has reported: a new fleet writes its rules before it has any edge.

**Test.** `TestAFarmOn030GetsNoRuleThatItWouldMisread`, in `internal/hq`.
