# value-4: a blackout is given as the silence of a value under a will

**Found by** an independent test of values on real processes. After a blackout of 10 s, values with a heartbeat had `farm_down`, and one under a JSON will had `source_silent`. Not diagnosed.

**Test.** None yet.
