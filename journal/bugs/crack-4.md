# crack-4: After a restore, a webhook whose rule had been renamed never heard of the alerts from HQ's outage

**Found by** an independent test of the latest fixes.

**It showed** when a rule was renamed after the backup, which gave its webhook a second rule. Both came back from the farm, but the alert that had crossed first was never sent.

**Cause.** The fix of [chore-4](chore-4.md) told only webhooks with a new id of what they had missed.

**Fix.** Every webhook is told of what its filter now lets through, and the backup's did not.

**Test.** `TestAWebhookHearsOfWhatItsLostFilterWouldHaveLetThrough` in `internal/hq`.
