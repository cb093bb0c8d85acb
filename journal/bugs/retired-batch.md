# retired-batch: a batch's samples of a retired sensor were served, unless it was resent

**Found by** reading the code.

**How it showed.** Where two batches overlapped, a sensor that an import had retired had none of its samples. Where none did, it had all.

**Cause.** A span is read with the members of its time. Batches that don't overlap are passed on whole, and the others are merged for each member.

**Fix.** Both ways serve them (`series/returned.go`). To drop them on both would lose what was acknowledged, and differ from what a live feed gives.

**Test.** `TestABatchsSamplesOfARetiredSensorAreServedHoweverTheyAreRead` had 20 of 110 samples before.
