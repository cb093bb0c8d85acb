# caveat-2: after a failover, OPC Classic's bad quality counts as good

**Found by** a run of the limits that the manual admitted.

**How it showed.** A gateway sent quality 192, and then 0 for a failed probe. At the next edge, that raised a confirmed alert.

**Cause.** Each edge learned a gateway's dialect in its own memory.

**First fixes.** The ledger kept the dialect. A zero from before any other number still had two meanings, so rules used it with a mark, and a later Classic number logged a notice that made the last day's bad.
That notice first counted as emptying its span, and so made a complete record partial, with 41 of its 136 samples.

**Fix.** The gateway's record has its dialect. With none, a zero is kept as uncertain, its gateway is told, and health names the setting (`field/quality.go`). See [a gateway has a record](../a-gateway-has-a-record.md).

**Tests.** `TestQualityZeroIsAsItsGatewaysRecordSays` plays both worlds. `TestInheritedCredentialsGoOnAsTheLedgerHasLearnt` is for the upgrade.

**What is left.** Credentials from before 0.6.0 go on with the mark until their gateway's dialect is declared, since to stop would end alerting that works.
