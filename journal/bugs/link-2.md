# link-2: a leader with no route cut off its whole farm

**Found by** an independent test between farm and headquarters.

**It showed** as three alerts that headquarters didn't have after 300 s, though two edges of three could reach it.

**Cause.** Only the ledger's leader dials, and it kept the lead whether or not it had a link.

**Fix.** After 2 s without a connection it has one fellow at a time send a hello and a message. If headquarters answers that, and the leader still has no connection 3 s later, it hands over the lead. An outage of the link moves nothing, and costs one more hello in 5 s.

**What failed.** At first the leader gave the fellow its own address to try. That passed in the simulation, and failed on real processes where each edge had its own. A test of revocation also broke, since a farm now got its link back before a revoked leader had learnt why it was refused.

With no quorum, the messenger was the edge with the lowest name, whether or not it had a route. One whose dial fails now says so in its status, and the next tries too. Having all of them dial at once would have sent a storm's alerts once for each.

**Left.** A deadline counts from the new connection, so it is about 10 s later than it could be.

**Tests.** `TestOnlyTheLeaderHasNoRoute`, `TestWithNoQuorumTheFirstEdgeHasNoRoute` and `TestAnOutageOfTheLinkMovesNoLead`.
