# failover-seam: after a failover, first revisions blame a sensor for one sample

**Found by** `windsnap bench site-failure --small --seed 77104`, in one run, on four cores that two other clusters shared.

**It showed** in 2 of 436 alerts. Revisions 1 and 2 of each listed the same 200 ms of one field sensor as `source_silent`, though it had not been silent.
An edge was cut off from the others at that moment, for 3 s. One window ended 0.15 s after the gap, and the other 9 s after. Both records ended complete, the slower 35 s after its window, and no acknowledged sample was lost.

**Cause.** Not known. It looks like a seam, as in [backlog-5](backlog-5.md): where the input stops, one sensor is a sample short of the others.
The 35 s would fit the 30 s for which a gap waits for the ledger to list its seam.

**Test.** `failover-seam` in `known/INDEX.txt`. It depends on timing.
