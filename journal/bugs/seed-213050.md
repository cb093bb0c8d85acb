# seed-213050: one silence gives two confirmed alerts

**Found by** the seeds that once failed, in about one order of ten.

**Cause.** A provisional alert on lost input is taken as given, unless it can only be of an episode that is open. That test read the standing of the task's own finding, which is empty until the ledger is told.

**Fix.** It asks whether the ledger has the alert as confirmed.

**Test.** Seed 213050, which then passed in eight orders of eight.
