# load-6: with several gateways a turbine, a failed edge's load landed on one neighbour

**Found by** an independent test of failover under load.

**It showed** on ten edges with three gateways a turbine. The next edge by name took 730 of a dead edge's 900 sensors.

**Cause.** Only the second place of a turbine's order varied. Its later lanes rotated that order, so their standby was nearly always the next edge in the ring.

**Fix.** Each lane keeps its primary, and is dealt an order of its own. The ledger does so from level 3, so some standbys change once with the upgrade.

**Test.** `TestAFailedEdgesLanesAreSharedOutWhicheverGatewaySendsThem` in `internal/edge/state`.
