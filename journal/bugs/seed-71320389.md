# seed-71320389: a change had no mark, though the next proved its clock fast

**Found by** a sweep of the simulation.

**How it showed.** A lone switch's clock was 5 s fast, and a blackout held two changes up for just as long. A third came 0.3 s after them, from the future. The alert of the second was 5 s off, and said nothing of that.

**Fix.** Changes that seemed on time within 2 s before such a proof are `unverified`. They don't move, since the clock may have stepped between them.

**Test.** `TestAChangeJustBeforeOneFromTheFutureIsMarked`.
