# clock-7: a fast clock that is put right early in a backlog keeps its offset there

**Found by** a story of the simulation that was written for [K11](K11.md).

**It shows** when a clock that is 8 s fast is put right while its gateway is cut off. The rest of the backlog is dated 8 s early for good, and so are its alerts. Records show the offset, and are partial at both ends of that span.

**Cause.** The step is seen only once samples come live, and only those move.

**Test.** `TestKnownFastClockIsPutRightEarlyInABacklog`, an expected failure.
