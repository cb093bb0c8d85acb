# load-2: a storm of comparisons had no records at 5 minutes, and then partial ones

**Found by** an independent test under load.

**It showed** on a full farm under `compare with farm`, when one gateway was away for 5 s after a grid fault, or the rule was 8 s old. Of 3,092 alerts, 2,304 had no record at 300 s, and 2,516 ended partial.

**Cause.** There were two.

- After a review, a failover or a new rule, a task no longer has its outputs. Each alert then fetched a minute of all 90 turbines for itself. Prefix stages did the same for each alert and turbine.
- At the deadline HQ first recomputed each alert's steps, at about 50 ms each, and had allowed 0.5 ms.

**Fix.** A task's alerts of about the same time share one run, which reads its input a stride at a time. A prefix stage keeps the pass that it began for seals, until late samples outdate it, and such passes don't queue with those of tasks.
At HQ a first record waits for its steps only until its last call. It then has all its raw samples, lists its steps as `not_checked`, and is revised when they are done.
Starting earlier by an estimate of the work was passed over: the deadline would still depend on the machine, and records would be partial whose data was about to come.

**Cost.** A new reason for missing data, and one more revision when HQ is that far behind.

**Test.** `TestAStormReadsItsCausesOnce` in `internal/edge/flow`, `TestAStormsWindowsAreWorkedOutAgainOnceForEachEdition` in `internal/edge/prefix`, and `TestARecordIsOnTimeHoweverLongItsStepsWait` in `internal/hq`.
`TestRandomRules` holds a shared run to the bits of each alert's own. On real processes all 3,105 alerts were complete after 69 s.
