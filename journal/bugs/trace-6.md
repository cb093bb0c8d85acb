# trace-6: a lone edge's true alert was withdrawn if that edge was away when the others returned

**Found by** an independent check of clients' requests against the promises.

**It showed** on Modbus. Two edges lost power, the third alerted and lost power, and the two returned. The alert was withdrawn 50 s after its sample, and its record said `farm_down`.

**Cause.** Only two edges that are away put a time in doubt. Without a quorum, one edge's log can have the only copy.

**Fix.** That of [engine-2](engine-2.md).

**Test.** `TestALoneEdgesAlertIsNotWithdrawnWhileThatEdgeIsAway`.
