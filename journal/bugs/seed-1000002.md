# seed-1000002: a switch's backlog alerts late while an edge is away, just after another was retired

**Found by** the simulation, once a stalled rule no longer excused the alerts of other rules. The seed had passed only because it also stalls a rule that has no part in this.

**How it shows.** Disks take 200 ms to sync. One edge is retired, and another loses its power 0.35 s after that takes effect. A switch's gateway then sends 70 s of backlog.
Its alert is right, but is shown 3.5 s after its limit, and 1.4 s after that edge's return. It did so at each of three commits.

**Cause.** The two edges may have had other changes of that time, so a read made a hole of it. That dropped the backlog's own changes too, though they were in reach.

**Fix.** Rules get the reported changes in such a hole, and no restated value. Their alerts are provisional. Records are as before.

**Cost.** Such an alert may be withdrawn when the edges return.

**Test.** `TestRulesGetAChangeThatIsInReachThoughOthersMayNotBe` in `internal/edge/source`, and the seed.
