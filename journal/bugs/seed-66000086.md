# seed-66000086: a record is partial for an instant that was not checked

**Found by** a sweep of 500 new seeds on f8c219e7.

**It showed** as a revision, saved at 326 s, that lacks the last instant of its window as `not_checked`. The next is complete. It resembles [seed-71630110](seed-71630110.md).

**Cause.** A backlog came newest first for 107 s, so the farm held back its pieces for the 2 minutes that it may. HQ waited for the farm's check for 2 minutes too, from about the same moment.
It gave up 5 s before the answer came. What the revision said was true, but any hold of full length would have caused one.

**Fix.** Both waits come from one constant, and HQ's is a minute longer. A check that takes longer still gives `not_checked`, which is then the truth of a farm that is stuck or out of reach.

**Test.** `TestARevisionWaitsForAsLongAsItsFarmMayHoldPiecesBack`.
