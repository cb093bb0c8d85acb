# seed-71400028: a true silence is `not_dated`, though no stamp went back

**Found by** a sweep of the simulation.

**Cause.** A starved edge took a message, and passed it on 4 s later, behind newer ones that other edges had taken. To the watch, its stamps went back. The gateway was then cut off, so nothing ended that doubt.
The times to which such samples might move ran up to when the watch had seen them.

**Fix.** They run up to their arrival at the farm, since no sample is dated after that. For an entry that only the farm held up, that leaves none.

**State.** Mended.

**Test.** `TestAnEntryThatTheFarmHeldUpLeavesASilenceAsItIs`.
