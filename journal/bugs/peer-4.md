# peer-4: a Go gateway's restart made an earlier record partial

**Found by** an independent test of the clients and the rule language, on real processes.

**It showed** when the gateway added a polled switch again with the time of its last change. The record of that change got `source_restarted`, 51 s before the restart, and had the change twice.

**Cause.** The copy has another incarnation, so it was no resend.

**Fix.** A report-on-change sample with the time, value and quality of an earlier run's is the same change.

**A second fix.** If the gateway's clock was over 2 s wrong, its new run measured a slightly different offset, and the two still counted as two. They are now compared by source time.

A first try at that counted differently in parts than whole, since a span that began between the two had only the copy. A read of such a kind now takes the batches of 4 s to each side.
Telling a new run its predecessor's offset was not taken: that offset may have changed since the change, and an edge with no quorum may not know it.

**Test.** `TestAChangeThatARestartedGatewayTellsAgainIsOneSample` and `TestAChangeIsToldAgainWithAnotherOffset`.
