# final-1: a visit to another edge made a will miss

**Found by** an independent test of the fix of [relive-5](relive-5.md), which caused it.

**It showed** as a door that stayed open for good, with a false alert. Its gateway held its will at one edge, and reported at another under the same client id, with a goodbye.

**Cause.** One connection for each client id holds only within an edge, and that fix had dropped the test for a goodbye.

**Fix.** After a goodbye, no report moves a will.

**Test.** `TestAWillFollowsWhatItsGatewayReportedBesideIt`, as the same client.
