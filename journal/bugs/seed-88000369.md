# seed-88000369: on a slightly slow clock, an entry that the farm held up makes a silence `not_dated`

**Found by** `TestTrendsOfDrawnScripts`, in about half of its runs.

**Cause.** The watch got an entry 29 s after it had come to the farm, behind a newer one. [seed-71400028](seed-71400028.md) bounds such a doubt by the entry's arrival,
but with a clock 1.9 s slow that still lies beyond the newest stamp. A first guess, `watchLast`, was wrong.

**Fix.** Samples that came to the farm before the newest that is settled have not gone back, and take back no silence. At first that missed changes, which go by their gateway's signs of life.

**State.** Mended.

**Tests.** `TestStampsGoBackOnlyInTheOrderOfTheirArrival`, `TestAChangeGoesBackOnlyInTheOrderOfItsArrival`.
