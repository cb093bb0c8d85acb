# record-5: a farm of one edge with a new disk blamed the source, and never sent what it had

**Found by** an independent test of storage.

**It showed** in two records around the loss of the disk. The later one said `source_silent` of acknowledged samples. The earlier one said `not_arrived` for good, even of samples on the new disk.

**Cause.** The ledger went with the disk, so the farm looked new to itself, and had no cut for the open record.

**Fix.** HQ knows that a farm which once had a configuration, and now has none, has begun its ledger again. Its relay says so from then on, and the farm takes all before the ledger's start as possibly lost. HQ also relays cuts for that farm's open records.

**Limit.** No task seals the steps of such a record, so a rule with steps keeps a partial one. That is true: its markers went with the only disk, and without them no snapshot may be complete. A farm that began its ledger again under an earlier release is not known to have, so its silences from before 0.3.0 are `reason_unknown`.

**Test.** `TestAFarmOfOneEdgeGetsANewDisk`, in the simulation.
