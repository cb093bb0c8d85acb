# needless-rebuilt: a complete record's seal is `rebuilt`, though nothing was lost

**Found by** the promise checker, in `fleet-faults` on one farm of [separate machines](../fleet.md), seed 40111.

**It showed** in 1 of 18,593 alerts, as "is complete, and no marker passed step 1" (promise 11). Its samples and value were right, but headquarters had no checksum to compare its derived step with.

**Cause.** The seal was made within 2 s of one edge's loss of power, 12 s after another had woken from a freeze, and while the turbine's gateway was still behind.
A seal is `rebuilt` if its causes have any hole that is the farm's doing, even an open `edges_away` (`edge/prefix/pass.go`). Probably its read met such a hole, and no late sample then had it sealed again.

A story showed that: a task stalls for 6 s, and two of five edges pause.

**Fix.** Such a seal is marked as open. The ledger goes on asking, and the task tries again every 2 to 30 s, until it has the input or knows it to be lost, or for 23 hours.
Headquarters lists that step as `edges_away`, open, unless it lacks causes anyway.

**Not chosen.** Holding the seal back would put off each such first record until its deadline. Sealing again at a change of the view misses an edge that only failed to answer.

**Cost.** While two edges with a step's input are down, its record is partial even if headquarters has every sample. It completes when one returns, or they are retired.

**Tests.** `TestAPauseOfTwoEdgesLeavesNoSealRebuilt` and `TestASealWithoutInputThatWasOutOfReachIsMadeAgain`. The simulation fails a complete record with a rebuilt seal, if edges were only paused or parted.
