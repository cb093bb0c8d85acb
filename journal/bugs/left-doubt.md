# left-doubt: an alert names input as missing for good, though all of it came

**Found by** a new check in the simulation, that what `without` names is truly missing. It failed 14 of 190 seeds for this cause.

**How it showed.** A field sensor had a gap, and its edge failed a few seconds later. Each alert of the next minute kept the gap in `without`, and said that the farm had not made sure of the clock.

**Cause.** The ledger lists a doubt of a sensor's times, and only the watch that began it could end it. A watch lives in one edge's memory, and forgets a doubt that has run out.

**Fix.** A lane's primary ends any such doubt once its source has got beyond it, after one more look at the logs (`edge/source/leftover.go`). The ledger then has its alerts judged again.

**Test.** `TestADoubtOfAClockDoesNotOutliveItsEdge`, which failed 3 of 3 runs without the fix, and `checkWithout` in every seed.

**Cost.** One look for each such doubt.

**Wrong guess.** The spans looked like remnants of holes that a review had not cleared. A trace showed that they were doubts.

The doubt at first ended only when it had run out: see [seed-71310405](seed-71310405.md).

In one of the 14 seeds a doubt stays, rightly: that clock is 2 s slow, and has never been on time at its new edge.
