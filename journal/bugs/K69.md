# K69: alerts are late under several faults at once

**Found by** sweeps of the simulation. Seeds 6000827, 6001156, 6001562 and 4007122 are late by 0.4 to 1.9 s, and 7000201 by 12 s. Release 0.2.0 fails them too.

**State.** Open, and no fix has been tried. Two were traced as far as their faults: in 6000827 the quorum had gone 2.4 s before, with syncs of 200 ms, and in 7000201 one edge was frozen while another was being retired.

**Test.** The first seed is an expected failure in `known/INDEX.txt`.
