# seed-931066043: a switch that edges read is `order_unknown` for 18 ms

**Found by** the release's sweep of new seeds, at f0fe4587.

**How it shows.** One edge is paused, on disks that take 80 ms to sync. A complete record calls a switch unsure for 18 ms, 1.5 s into that pause.

**Open.** It was not traced. The seed is an expected failure.
