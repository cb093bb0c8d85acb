# inlet-7: a batch gateway that names no components blinds the turbine's other switches

**Found by** an independent test of the clients and connectors.

**How it showed.** A batch gateway sent only vibration. The pump, which came by MQTT or OPC UA, was not heard, and the rule that it gated missed its alert.

**Cause.** Each batch spoke for all kinds, and so ended the other source's values.

**Fix.** The ledger notes which kinds of a turbine last came from a field gateway (`ingest/notes.go`). A batch speaks for one of those only if it has samples of it, which also takes the kind back.

**Test.** `TestABatchSpeaksForNoKindThatAFieldGatewaySentLast`.

**Cost.** One look at the ledger's state for each batch.

**Not chosen.** Speaking only for what a connection has sent: slow sensors would have a hole after each move. Going by lanes: they never change hands, so a move between protocols would stay blind.
