# seed-243707: an alert comes 0.6 s late, with one disk full and another put back

**Found by** a sweep of the simulation. It also fails before that day's fixes.

**How it shows.** One edge's disk is full when another restarts from an old image. An alert of a second later is shown after 2.9 s, where 2.3 s is due. Every answer is right.

Seed 206310 showed two alerts 7 s late after a blackout, among twelve faults. It passed in two orders of a later build.

**Open.** Neither was traced. The first seed is an expected failure.
