# seed-1000002: a switch's backlog alerts late while an edge is away, just after another was retired

**Found by** the simulation, once a stalled rule no longer excused the alerts of other rules. The seed had passed only because it also stalls a rule that has no part in this.

**How it shows.** Disks take 200 ms to sync. One edge is retired, and another loses its power 0.35 s after that takes effect. A switch's gateway then sends 70 s of backlog.
Its alert is right, but is shown 3.5 s after its limit, and 1.4 s after that edge's return. It did so at each of three commits.

**Cause.** Not traced. The times suggest that the rule waits for the switch's earlier value, which only those two edges had.

**Test.** The seed is an expected failure. CI still plays it, and fails on anything but lateness.
