# K4: damage to the last commit before a stop was taken for a torn write

**Found by** reading the code.

**It showed** in a test that damages the last entry of a stopped log, which then lacked it and named no loss.

**Cause.** Only a later entry showed that an earlier one had been synced.

**Fix.** A clean stop notes how far it had synced. The log also keeps a roll of its blocks, so one whose file has gone is a known loss, at its samples' own times.

**Left.** After a crash, a damaged last commit and a torn one are the same bytes, and telling them apart would take a second sync for every commit. The census restores the entry from the other disk. On a farm of one edge, the ledger's stamp shows the loss if the edge had reported it, which it does every second.

**Test.** `TestDamageToTheLastCommitBeforeAStopIsNoTornWrite` and `TestABlockThatHasGoneIsMissed`, in `internal/edge/log`.
