# again-3: respelling a turbine's name blinds its switches

**Found by** an independent test of the fix of [tools-2](tools-2.md).

**It showed** as missed alerts, from rules that a door gates, after `Anna` became `Anne`. The gateways sent by number, and nothing was refused.

**Cause.** That fix made a value unknown at any import that took away a spelling, used or not.

**Fix.** Only a change that is really refused under such a name does.

**Test.** `TestASwitchIsUnknownAfterAnImportThatLeftItOut/only_a_tag_that_is_not_in_use`.
