# seed-71990043: A rightly stamped switch is dated 4 s early, near a step of a clock

**Found by** an independent test of the engine and its checks.

**Open.** No fix is in force.
