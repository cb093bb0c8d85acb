# cause-2: A standby that doesn't answer delays a turbine's samples by 10 s

**Found by** an independent test of the engine and its checks.

**Open.** No fix is in force.
