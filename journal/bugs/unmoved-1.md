# unmoved-1: a second run in a long backlog keeps its stamps, and some of it has no mark

**Found by** an attempt to script [seed-71200254](seed-71200254.md).

**It shows** thus. A line protocol gateway that flushes every 5 s is cut off from 12 s to 130 s, but for half a second at 40 s. At 20 s its clock steps back 20 s.
The sample that was taken at 23.1 s stays at 3.1 s, over the first run, and its record calls it `as_sent`. The alert of 25 s is dated 5 s.

**Cause.** Not diagnosed. The first run's samples of that time came promptly, and may be vouching for it.

**State.** Open.

**Test.** `TestKnownASecondRunInALongBacklogIsMarked`, an expected failure.
