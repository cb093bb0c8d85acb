# glass-1: a rule on trends took a dead probe for a change

**Found by** an independent test of what people are shown. With steady values of 100, 60 and 60, the first probe stopped. `take highest | change over 2 hours` raised a confirmed alert of -40, and an active alert above 90 was cleared.

**Cause.** Rules on trends merged whatever was known, and had no roll call.

**Fix.** They drive the roll call of rules on samples, a period at a time, so jumps hold a change back, an episode waits for its members, and a fault among the others rings anew. The ledger keeps who was missing at a raise and when the alert waited, in the fields that alerts on samples use, since a member may stay away for longer than is judged again. Coverage says when tests are held back.

A new leader judges all 32 days again, so the fix alone would have withdrawn and raised a month of alerts at the upgrade. The time before a farm's upgrade is therefore judged as it was. Headquarters and `verify` take a value that either release gives.

**What differs from samples.** Taken as it stands, the rule on jumps would blind a 14-day change for 14 days after one probe's ten-minute hole. So a jump counts only if the members behind the change's two ends differ, and periods with no member at all are passed over.

**Tests.** `TestARuleOnTrendsAlertsAsItDoesOnSamples` plays drawn rules to both engines while probes die and gates close, and also judges the trends in drawn parts. `TestAnEpisodeWaitsForAMemberForLongerThanIsJudgedAgain`, `TestAnUpgradeChangesNoEarlierAlert` and `TestAValueOfEitherReleaseIsRecomputed` cover the ledger and stored records.

**Cost.** A job keeps its merge's input until it has been judged. An alert whose member never returns must be cleared by hand.
