# fast-limit: a limit beside a `silent` test waits for the farm's clock

**Found by** a review of the fix of [K27](K27.md), which caused it.

**Cause.** A rule has one run. One that tests silence gets a slightly fast clock's samples only when the farm's clock has nearly reached their times, so its limit rings up to 1.75 s late.

**Open.** The answer is right, which it was not before. To be on time too, the run would have to judge limits and silence at two frontiers. Two rules, one for each test, are on time.

**Test.** `TestKnownALimitBesideASilenceIsOnTimeOnASlightlyFastClock` is an expected failure.
