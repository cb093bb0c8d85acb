# conn-12: each complete revision sends `snapshot_saved` with the same id and other bytes

**Found by** an independent test of the clients and connectors.

**Cause and fix.** A message's id came from its type and alerts alone, as in [alert-1](alert-1.md). It now includes the revision, and the manual says that each complete revision is told.

**Test.** `TestEachCompleteRevisionIsAMessageOfItsOwn`.
