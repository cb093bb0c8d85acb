# tools-6: a new ledger took a saved record's derived samples away

**Found by** a later test of the operator's tools.

**It showed** with a record that was partial for a dead sensor. After the farm's ledger was begun again, its next revision had 3,420 samples of 6,915, and blamed lost disks.

**Cause.** Headquarters asks a new ledger for what open records lack, and that calls all that it lacks `copies_lost`. The later word counted. A lost cause, unlike a silent one, means that no step can be recomputed.

**Fix.** Where the farm had said before that the source was silent, or had given a final reason, that stands, and becomes final.

**Test.** `TestANewLedgerLeavesASilenceItsReason`, in `internal/hq`.
