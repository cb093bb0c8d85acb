# peer-4: a Go gateway's restart made an earlier record partial

**Found by** an independent test of the clients and the rule language, on real processes.

**It showed** when the gateway added a polled switch again with the time of its last change. The record of that change got `source_restarted`, 51 s before the restart, and had the change twice.

**Cause.** The copy has another incarnation, so it was no resend.

**Fix.** A report-on-change sample with the time, value and quality of an earlier run's is the same change.

**Left.** If the gateway's clock is over 2 s wrong, its new run measures a slightly different offset, and the two still count as two.

**Tried, and taken out.** We compared the two by source time. They were then one change in a span that held both, but a span that began between them had the copy, so a window counted differently in parts than whole.
The two can be up to 2 s apart, and a reader has no batch from before its span. **Not tried:** having the edge tell a new run its predecessor's offset, which changes the protocol.

**Test.** `TestAChangeThatARestartedGatewayTellsAgainIsOneSample`.
