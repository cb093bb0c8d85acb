# copies-1: a lost disk's samples were not all copied again

**Found by** independent tests of storage, of the operator's tools and of recorded histories.

**It showed** when disks were replaced one at a time, with clean health between, after an edge had stood in or the turbines had been dealt anew. Up to all of a turbine's acknowledged samples were lost.

**Cause.** A new disk fetched the lanes that it held that day. Nothing knew what the old one had really held.

**Fix.** A [census](../census.md) after every change of the view, which health shows. It costs a walk through each log's headers, and up to 4 MB/s an edge.

**Test.** `TestWhatAStandInHeldIsCopiedAgain` in `internal/edge/keep`, and `TestDisksAreReplacedInTurnAfterAnEdgeHasStoodIn`. Every story of the simulation now ends by opening the disks.
