# view-10: replacing an escalation loses the alerts that waited for it

A test of the pages of 0.5.0 in a browser found it. Neither the old receiver nor the new one heard of them.

**Cause.** A removal dropped its waits, and a new webhook got only later alerts.

**Fix.** A new webhook that pages [takes over](../paging.md#replacing-an-escalation).

**Test.** In `pages/test/unsaid.test.js`, "an escalation that is removed and added again". `TestAnEscalationThatIsReplacedLosesNoAlert`, `TestANewEscalationWaitsFromWhenEachAlertCame` and `TestANewEscalationPagesForALinkThatIsStillLost`.
