# needless-rebuilt: a complete record's seal is `rebuilt`, though nothing was lost

**Found by** the promise checker, in `fleet-faults` on one farm of [separate machines](../fleet.md), seed 40111.

**It showed** in 1 of 18,593 alerts, as "is complete, and no marker passed step 1" (promise 11). Its samples and value were right, but headquarters had no checksum to compare its derived step with.

**Cause.** Not proved. The seal was made within 2 s of one edge's loss of power, 12 s after another had woken from a freeze, and while the turbine's gateway was still behind.
A seal is `rebuilt` if its causes have any hole that is the farm's doing, even an open `edges_away` (`edge/prefix/pass.go`). Probably its read met such a hole, and no late sample then had it sealed again.

**Not mended, and no test shows it.** Ten simulated stories with two of five edges away gave no such seal.
