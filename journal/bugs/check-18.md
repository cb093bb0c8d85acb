# check-18: in the Go client, a step of the clock makes a polled report-on-change value unknown

**Found by** an independent test of the fix of [change-4](change-4.md), which caused it. A gateway added an open door each second, with the time at which it opened. After a step of 300 ms, a rule that the door gates missed its alert.

**Cause.** A step forgets each sensor's latest time, so the next poll no longer looked like a repeat, and counted as a lost change.

**Fix.** The time that a value was given is kept apart, for telling repeats.

**Test.** `TestAPolledValueOutlastsAStepOfTheClock`.
