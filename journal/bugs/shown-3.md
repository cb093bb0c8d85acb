# shown-3: a flood is led by a withdrawn alert

**Found by** an independent trial of the pages and clients.

**It showed** in a flood's row, which took its first turbine, severity and value from withdrawn alerts. So did `alerts list`, an export's README and, by reading, webhooks.

**Cause.** Each picked the first or gravest alert with no regard to standing.

**Fix.** Withdrawn alerts speak for a group only if all of it is withdrawn. An export still counts its seconds from the earliest alert, and says so.

**Test.** "a flood is not led by a withdrawn alert" in the browser, `TestAFloodIsNotLedByAWithdrawnAlert`, `TestAWithdrawnAlertIsNotASnapshotsFirst` and `TestAMessageIsNotLedByAWithdrawnAlert`.
