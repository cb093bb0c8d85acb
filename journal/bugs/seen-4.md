# seen-4: a farm with no quorum said that its link was up and its rules current

**Found by** a trial of the pages and checks, as an operator would use them.

**It showed** on the last edge of three.

**Cause.** That edge keeps a connection, or makes one, to carry alerts. It counted as the link, though with no quorum no change can be taken from it.

**Fix.** Only a leader's connection is the link.

**Test.** `TestARecordTellsALostQuorumFromALostLink` in the simulation. A test in `pages/test/handling.test.js` had asserted the wrong figure.
