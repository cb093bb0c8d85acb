# behind-1: When one of a very large farm's three edges dies, the other two can fall ever further behind, and alerts are minutes late

**Found by** an independent test of the engine and its checks.

**Open.** No time: not reproduced, and no scenario written.
