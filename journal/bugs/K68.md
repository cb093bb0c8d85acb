# K68: a `silent` alert is 1 s late when an edge is paused for 2 s

**Found by** a sweep of the simulation, in seed 4005983.

**Cause,** not proved. Frontiers wait when the edge goes, and again when it returns.

**State.** Open, and not tried.

**Test.** The seed is an expected failure in `known/INDEX.txt`.
