# wrench-6: a change at headquarters had a farm with no quorum shown as cut off

**Found by** an independent test of the operator's tools.

**How it showed.** A new token was enough. `link_lost` was sent for a link that worked.

**Cause.** The edge could not commit the change, and ended its connection for that.

**Fix.** It keeps the connection, and tries again, until another edge leads.

**Test.** `TestAFarmWithNoQuorumKeepsItsLinkAndFollowsRevocations`.
