# seen-4: a farm with no quorum said that its link was up and its rules current

**Found by** a trial of the pages and checks, as an operator would use them.

**It showed** on the last edge of three, 30 s after the others stop.

**Cause.** That edge connects only to carry alerts. The connection counted as the link, though it brings no changes.

**Fix.** Only a leader's connection is the link.

**Test.** `TestARecordTellsALostQuorumFromALostLink` in the simulation. A test in `pages/test/handling.test.js` had asserted the wrong figure.
