# upkeep-9: `drop-ledger` threw away an unsent snapshot by hand

**Found by** an independent test of the operator's tools.

**It showed** with the link down and every disk whole. The snapshot was 404 at both ends. A shelf of that time went too.

**Cause.** Only rules' alerts were kept.

**Fix.** A snapshot by hand becomes a notice too, which the new ledger commits with its cut. Shelves wait in a file until the edge has committed them.

**Test.** `TestDroppingALedgerKeepsItsSnapshotsByHandAndShelves` in the simulation.
