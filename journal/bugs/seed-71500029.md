# seed-71500029: a record was complete with a second run that had yet to move

**Found by** a sweep of the simulation.

**Cause.** A clock stepped back just before an outage, in which the snapshots' wait ran out. The backlog was later than anything before it, and only one that gains on the clock renewed the wait.

**Fix.** They wait again when a doubted source returns late from a pause. They still wait for two minutes at most, and a record of after that has those samples as `unverified`.

**Test.** `TestSnapshotsWaitAgainWhenADoubtedSourceReturnsLate`.
