# wrench-4: a farm with a link and no quorum took a revoked token

**Found by** an independent test of the operator's tools.

**How it showed.** 25 s after an admin's token was revoked, it still read the audit log at the farm's last edge.

**Cause.** Accounts reached an edge only through the ledger. If the edge with the link had died, they did not even cross the link.

**Fix.** An edge goes by the newest accounts that it has heard of, from headquarters or from another edge. Headquarters sends them to an edge that calls for want of a leader.

**Test.** `TestAFarmWithNoQuorumKeepsItsLinkAndFollowsRevocations`.

At first they were only in memory, and a farm with no leader got none after a restore. [spanner-6](spanner-6.md) mended both.

**Not chosen.** Refusing every request, as an edge does that is behind its farm. People at a farm with no quorum need its alerts most.
