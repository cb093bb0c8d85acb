# judge-11: a new rule that falls asleep is shown as watching nothing

**Found by** an independent test of rules and trends. A `rolling mean 1 min`, added beside an older rule on a steady sensor, waited "for a full window" for good. Its alerts were right.

**Cause.** A task slept once its channel had been even for long enough, though it had not itself read that much. Its coverage then stood still.

**Fix.** It must also have run for its own settling time.

**Test.** `TestANewRuleFillsItsWindowBeforeItSleeps`.

**Cost.** A new rule stays in the lighter rest until its windows are full.
