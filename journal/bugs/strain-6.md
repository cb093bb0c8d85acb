# strain-6: faults that had been announced were raised again when a quorum returned

**Found by** an independent test under load.

**It showed** after 70 s without a quorum: 20 lasting faults had 26 alerts, and a receiver was told of them all. The extra ones were withdrawn within a second.

**Cause.** A task whose waiver is over a minute old starts 30 s ago, and leaves the rest to a review. The ledger had not yet adopted the notices, so the task met each fault in its middle, and committed it as new.

**Fix.** An alert whose key has not been at rest since the task's start waits for the first review of what was skipped.

**Cost.** Such an alert comes later by that review. Waiting until the skipped time has no late input left was not chosen, since a backlog could hold the alert for minutes.

**Test.** `TestAQuorumsReturnRaisesNoAnnouncedFaultAgain`. It is a race, which the test loses about every other time without the fix.
