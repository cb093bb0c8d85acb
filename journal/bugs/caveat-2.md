# caveat-2: after a failover, OPC Classic's bad quality counts as good

**Found by** a run of the limits that the manual admitted.

**How it showed.** A gateway sent quality 192, and then 0 for a failed probe. At the next edge, that raised a confirmed alert.

**Cause.** Each edge learned a gateway's dialect in its own memory.

**Fix.** The ledger keeps it (`state/note.go`). It counts on the taker at once, and is committed when there is a quorum.

**Test.** `TestQualityZeroIsGoodUnlessItsGatewaySpeaksOPCClassic`, whose writes go to two edges in turn.

**Cost.** A new field in the ledger. A gateway that has never sent any number but 0 is still taken for OPC UA's, since the two give the same input.
