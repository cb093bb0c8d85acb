# caveat-2: after a failover, OPC Classic's bad quality counts as good

**Found by** a run of the limits that the manual admitted.

**How it showed.** A gateway sent quality 192, and then 0 for a failed probe. At the next edge, that raised a confirmed alert.

**Cause.** Each edge learned a gateway's dialect in its own memory.

**Fix.** The ledger keeps it (`state/note.go`). It counts on the taker at once, and is committed when there is a quorum.

A 0 that came before the first 192 of its own write was still good. Each write's zeros are now settled at its end.

**Tests.** `TestQualityZeroIsGoodUnlessItsGatewaySpeaksOPCClassic`, whose writes go to two edges in turn, and `TestQualityZeroIsBadIfTheRestOfItsWriteIsOPCClassics`.

**Cost.** A new field in the ledger. See [anew-6](anew-6.md) too.

**No fix is possible for what is left.** A new OPC Classic gateway whose probes have all failed sends just what a sound OPC UA gateway does. To read that as bad would blind every gateway of the second sort.
Its first other number could have the earlier samples voided and logged again. That was not built: their alerts have rung by then, and the log doesn't say which good samples were written as 0.
`TestKnownAnOPCClassicGatewaysVeryFirstZeroIsBad` is the expected failure.
