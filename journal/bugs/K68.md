# K68: a `silent` alert is 1 s late when an edge is paused for 2 s

**Found by** a sweep of the simulation, in seed 4005983.

**Cause.** Frontiers wait 2.5 s for gateways after an edge goes, and again when it returns. Here it went at 26.8 s and returned at 29.0 s, and the alert was raised at 31.5 s.

**State.** Open, and no fix has been tried. A shorter wait would take gateways that are finding their way for silent.

**Test.** The seed is an expected failure in `known/INDEX.txt`.
