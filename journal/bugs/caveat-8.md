# caveat-8: A dead gateway with no heartbeat or will leaves its switches unmarked

**Found by** an independent test of the manual's stated limits.

**How it showed.** Its MQTT connection had ended 45 s before the alert. The record had no `unsure`, and the door's critical rule said "watching 1 of 1".

**Cause.** The end of a connection was logged only for a will's or a birth's sensors.

**Fix.** Any end with no DISCONNECT is logged for the turbines whose changes that client has sent (`field/breaks.go`). Values that have no other sign of life are then unsure as `connection_lost`, until they are reported (`lastvalue/breaks.go`).
The ledger has those turbines for a client that sends keep-alives, since after a failover it may send nothing else.

**Tests.** `TestAValueIsUnsureFromItsGatewaysDeathUntilItIsReported`, `TestADeathCountsAtAnEdgeThatHasHeardOnlyKeepAlives` and `TestAValueHoldsAfterAGoodbyeOrAMove`.

**Cost.** A new notice in the log, and two entries of the ledger for each such connection. A gateway that reconnects and reports nothing leaves its values unsure.

**Not chosen.** Marking every value that has no signs of life. Nothing shows the death of a gateway that uses HTTP, or connects for each change, so those still need a heartbeat.
