# link-2: a leader with no route cut off its whole farm

**Found by** an independent test between farm and headquarters.

**It showed** as three alerts that headquarters didn't have after 300 s, though two edges of three could reach it.

**Cause.** Only the ledger's leader dials, and it kept the lead whether or not it had a link.

**Fix.** After 2 s without a connection it has one fellow at a time send a hello and a message. If headquarters answers that, and the leader still has no connection 3 s later, it hands over the lead. An outage of the link moves nothing, and costs one more hello in 5 s.

**What failed.** At first the leader gave the fellow its own address to try. That passed in the simulation, and failed on real processes where each edge had its own. A test of revocation also broke, since a farm now got its link back before a revoked leader had learnt why it was refused.

With no quorum, the messenger was the edge with the lowest name, whether or not it had a route. One whose dial fails now says so in its status, and the next tries too. Having all of them dial at once would have sent a storm's alerts once for each.

A deadline counted from the new connection, so with two edges that had no route, a partial record came 309 s after its alert. An edge that leads because it has found the route now says so with its alerts, and headquarters counts from up to 30 s before that connection. Nobody knows when the link really returned, so after an outage that can be up to 25 s too soon.

**Tests.** `TestOnlyTheLeaderHasNoRoute`, `TestTheSearchForARouteEarnsNoMoreTime`, `TestWithNoQuorumTheFirstEdgeHasNoRoute` and `TestAnOutageOfTheLinkMovesNoLead`.
