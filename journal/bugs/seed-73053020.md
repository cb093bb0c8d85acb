# seed-73053020: after an admin's offset, one revision has samples at both their times

**Found by** a sweep of new seeds. It fails in about one order of ten.

**How it shows.** A clock is 32 s slow, and a record is partial for the end of its window. An admin's offset moves the samples. The next revision is complete, and has some under both their old and their new times. A right one follows 1.2 s later.

**Cause,** from printing the uplink's messages. In one instant the farm sends the alert's word that it is being checked, the piece that fills its gap, and the check of the span that the samples have left. Headquarters wrote the record 8 ms after those came.
It must have taken in the piece before the word, which was not printed. Nothing orders the two. `awaitsNeighbour` holds such a piece only while its gap counts as open, and the move's late span ends that.

**Open.** The piece could wait until the span beside it has been replaced, at the cost of a round trip after each move. That was not built, since no time was left to sweep it. The expected failure plays order 10, in which it failed at 712dcdad.
At f0fe4587 orders 0 to 14 all pass, with nothing mended for it.
