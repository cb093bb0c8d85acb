# upkeep-2: after a restore, a saved snapshot by hand was empty for good

**Found by** an independent test of the operator's tools.

**It showed** when any import of the catalogue came between the backup and the snapshot.

**Cause.** HQ asked a farm for a lost catalogue only along with a lost rule. The farm also dropped the catalogue once the cut had ended.

**Fix.** HQ asks for the catalogue of a snapshot by hand too, and the farm keeps that for as long as it remembers the snapshot. Records that are empty already are mended if their farm still has it.

**Test.** `TestASnapshotByHandOutlivesARestoreThatLosesItsCatalogue` in the simulation.

**Cost.** A ledger may keep more versions of the catalogue.
