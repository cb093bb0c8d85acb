# third-2: a cut-off edge turns a restart into silence

**Found by** an independent test of the fix of [K24](K24.md), which caused it. It showed in 8 of 8 runs on real processes, and in 0 of 4 before that fix.

**It shows** when one edge is cut off and runs on, and the other two are down for 25 s. On its return every turbine gets a back-dated silence, and true ones that were confirmed are withdrawn and raised again earlier.

**State.** Open. No fix has been tried, and the project has no test of it.
