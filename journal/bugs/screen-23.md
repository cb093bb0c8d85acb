# screen-23: a farm that no rule covers shows as watched

An independent test of the pages in a browser found it. With only a rule of farm 1, Fleet said "2 of 2", and the alerts gave an all-clear.

**Cause.** Watching went by machines and sensors alone.

**Fix.** The fleet's answer has `no_rule`, and the pages and `windsnap fleet` say so.

**Test.** `TestTheFleetSaysWhichFarmsNoRuleCovers` and `TestAFarmThatNoRuleCoversIsNotShownAsAlerting`.

Setting `alerting` to "no" was rejected: every new site would have a red bar, and programs that wait for "yes" before they add rules would never go on.
