# upgrade-6: the upgrade from 0.1.0 doubled a switch's last change

**Found by** an independent test of the operator's tools.

**It showed** in an unsent snapshot, which stayed partial with an untrue `source_restarted`.

**Cause.** The upgrade logs the outbox's samples as batches, and the ledger's last values as field readings. A change that was in both was read as two samples of one time.

**Fix.** A change that a batch has too, with the same time and value, is read once. That also mends logs which 0.2.0 has converted.

**Test.** `TestAChangeThatABatchHasTooIsOneSample`, in `internal/edge/series`.
