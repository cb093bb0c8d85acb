# engine-4: With one broken path between edges, a dead edge keeps its turbines too

**Found by** an independent test of the core.

Steps:
1. Run four edges. Break the path between two followers. The farm gets over that.
2. Kill the third follower. The ledger still commits.
3. Every turbine overheats.

Expected: alerts resume within 3 s.

Got: 3 of 8 turbines have no alert after 40 s, and gateways go unacknowledged.

It repeated 3 of 3 times. The control kills one of the two instead. All 8 then alert within 1 s.

Cause: the same nil from `View.Next`. It wants a majority of which all reach one another, while the ledger wants only a majority that reaches the leader.

Elsewhere: also seen with five edges, with two dead and one broken path, and with a partition in the shape of a star.

**Open.** No fix is in force.
