# caveat-2: after a failover, OPC Classic's bad quality counts as good

**Found by** a run of the limits that the manual admitted.

**How it showed.** A gateway sent quality 192, and then 0 for a failed probe. At the next edge, that raised a confirmed alert.

**Cause.** Each edge learned a gateway's dialect in its own memory.

**Fix.** The ledger keeps it (`state/note.go`). It counts on the taker at once, and is committed when there is a quorum.

A 0 that came before the first 192 of its own write was still good. Each write's zeros are now settled at its end.

**Tests.** `TestQualityZeroIsGoodUnlessItsGatewaySpeaksOPCClassic`, whose writes go to two edges in turn, and `TestQualityZeroIsBadIfTheRestOfItsWriteIsOPCClassics`.

**Cost.** A new field in the ledger. See [anew-6](anew-6.md) too.

**Open.** Zeros that come in earlier writes than a gateway's first other number stay good. `TestKnownAnOPCClassicGatewaysVeryFirstZeroIsBad` is the expected failure.
Until that number comes, the input is that of a sound OPC UA gateway. It could then have the earlier samples voided and logged again. That was not tried: the log would first have to say which good samples were written as 0, and by whom.
