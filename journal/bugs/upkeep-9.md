# upkeep-9: `drop-ledger` throws away an unsent snapshot by hand

**Found by** an independent test of the operator's tools.

**Steps.** With the link down, take a snapshot by hand at the farm. Begin the ledger again. Bring the link back.

**Expected.** It is saved, or the command says what it would lose.
**Got.** "It has kept 0 unsent alerts", with status 0. The snapshot is 404 at HQ and at the farm, though every disk was whole.

**Repeated** 3 of 3, and in one other run. **Control:** the edges are only restarted.

**Cause.** `DropLedger` (internal/edge/dropledger.go) skips alerts with `ByHand`.

**Elsewhere.** A shelf that was made at the farm during the outage vanishes too. Seen once.

**Open.** No fix is in force.
