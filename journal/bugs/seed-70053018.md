# seed-70053018: a step back within a blackout's backlog is `farm_down` for a while

**Found by** a sweep of new seeds: 70053018 and 72053018, which have one story.

**How it shows.** A field clock steps back an hour in a blackout. With syncs of 200 ms, the backlog takes three minutes. First records call the time after the step `farm_down`, and open, though the farm has its samples under their old stamps. `not_dated` would be true. The last records are right.

**Cause,** from printing the ledger's waits. Samples count as having gone back only behind what was on time (`Wait.Ahead`). After a blackout the watch is new, and has seen nothing on time.

**Open.** No fix was built. A backlog that comes newest first, or in no order, goes back too, so every gap beside one would become `not_dated`. The first seed is an expected failure.
