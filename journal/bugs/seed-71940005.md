# seed-71940005: a silence is confirmed, and withdrawn when the samples that ended it move

**Found by** a sweep of 35 new seeds. It fails on 42d2542b too.

**It showed** for a gateway that sends every 5 s, and whose clock was put right from 5 s fast. One sensor paused, and was next heard just as its 10 s ran out.

**Cause.** A silence waited for no doubt of times, since it goes by arrivals. But a sample that comes within 250 ms counts as heard at its own time.
These seemed late under their old offset, and were timely once moved, so the silence became too short.

**Fix.** A silence waits if samples in doubt may have come within 250 ms after it ran out.
To wait for every doubt would keep a gateway's silence provisional for a minute, whenever it dies just after a break.

**Left.** By the code, a move can also shift the start of a silence by that much. That has not been seen, so it has no expected failure and is not among the known issues.
None of 168 stories showed it. They had a pause 1 to 15 s after a step, and flushes of 0.5 to 5 s. In 24 of them a fast clock was put right, and the last sample came 200 ms before its flush.

**Test.** `TestASilenceWaitsOnlyForDoubtedSamplesThatCameAsItRanOut`.
