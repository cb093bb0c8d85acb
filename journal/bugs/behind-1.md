# behind-1: One of a big farm's three edges dies, and the other two never catch up. See below

**Found by** an independent test of the engine and its checks.

**Open.** No fix is in force.
