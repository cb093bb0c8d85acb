# peer-4: a Go gateway's restart made an earlier record partial

**Found by** an independent test of the clients and the rule language, on real processes.

**It showed** when the gateway added a polled switch again with the time of its last change. The record of that change got `source_restarted`, 51 s before the restart, and had the change twice.

**Cause.** The copy has another incarnation, so it was no resend.

**Fix.** A report-on-change sample with the time, value and quality of an earlier run's is the same change.

**Left.** If the gateway's clock is over 2 s wrong, its new run measures a slightly different offset, and the two still count as two.

**Test.** `TestAChangeThatARestartedGatewayTellsAgainIsOneSample`.
