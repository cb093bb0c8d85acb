# late-not-dated: after starvation, a record is `not_dated` long after its slow clock is live

**Found by** seed 86400016 with `-order 1`, both before and after [that seed's fix](seed-86400016.md). Orders 0 and 2 pass.

**It shows** thus. A gateway's clock is 60 s slow, and the farm is starved until 61 s. A revision that is saved at 138 s lists its wind speed as `not_dated`, where the check finds no backlog whose end was to come. The next, a second later, is complete.

**Open.** The cause has not been traced, so it may be the farm's or the check's.

Seed 74600319 with `-order 8` fails the same check at c4d06e9e: a revision of 80.75 s is `not_dated`, and the next is complete 1.6 s later. That is how [its mended bug](seed-74600319.md) showed, so that fix may not be whole.
