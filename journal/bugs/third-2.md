# third-2: a cut-off edge turns a restart into silence

**Found by** an independent test of the fix of [K24](K24.md), which caused it. It showed in 8 of 8 runs on real processes, and in 0 of 4 before that fix.

**It shows** when one edge is cut off and runs on, and the other two are down for 25 s. On its return every turbine gets a back-dated silence, and true ones that were confirmed are withdrawn and raised again earlier.

**Cause.** An edge counted as listening from when it first heard another machine until it stopped.

**Fix.** Once nobody is heard, the farm listens only for as long as most of its edges run ([listening](../listening.md)). The rest is `unjudged` in the rule's coverage.

**Tests.** `TestALoneEdgeThatIsCutOffMakesNoSilence`, which gave three confirmed silences before, and `presence/testdata/lone_survivor.txt`.
