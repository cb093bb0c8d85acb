# wrench-4: a farm with a link and no quorum took a revoked token

**Found by** an independent test of the operator's tools.

**How it showed.** 25 s after an admin's token was revoked, it still read the audit log at the farm's last edge.

**Cause.** Accounts reached an edge only through the ledger. If the edge with the link had died, they did not even cross the link.

**Fix.** An edge goes by the newest accounts that it has heard of, from headquarters or from another edge. Headquarters sends them to an edge that calls for want of a leader.

**Test.** `TestAFarmWithNoQuorumKeepsItsLinkAndFollowsRevocations`.

**What is left.** They are in memory until a quorum commits them, so an edge that restarts has the old ones until it has heard again. After a restore, a farm with no leader gets none, since it may know of revocations that the backup lacks.

**Not chosen.** Refusing every request, as an edge does that is behind its farm. People at a farm with no quorum need its alerts most.
