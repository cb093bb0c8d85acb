# time-4: a new rule misses a fault on a clock that is a little slow

**Found by** an independent test on real processes.

**Cause.** A clock that is under 10 minutes slow keeps its stamps, and a rule judges nothing from before it began. A right clock's delayed samples are the same input, and must raise nothing. But nothing says that these went unjudged.
A gateway with only changes shows no pace, so for it any slow clock is so.

**Test.** `TestKnownNewRuleOnAClockThatIsAMinuteSlow`, an expected failure.
