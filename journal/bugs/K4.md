# K4: damage to the last commit before a stop was taken for a torn write

**Found by** reading the code.

**It showed** in a test that damages the last entry of a stopped log, which then lacked it and named no loss.

**Cause.** Only a later entry showed that an earlier one had been synced.

**Fix.** A clean stop notes how far it had synced. The log also keeps a roll of its blocks, so one whose file has gone is a known loss, at its samples' own times.

**What can't be mended.** After a power cut, take a last commit that fails its checksum. It may have been synced and then damaged, or never have been written whole, and the disk has the same bytes in both cases. Only a later write can tell them apart, and that write is then the last. So there is always one such commit, unless each acknowledgement waits for a second sync. Its samples are gone from this disk either way, and the census restores them from the other. On a farm of one edge only the reason in a record can differ, and the ledger's stamp shows the loss if the edge had reported it, which it does every second.

**Test.** `TestDamageToTheLastCommitBeforeAStopIsNoTornWrite` and `TestABlockThatHasGoneIsMissed`, in `internal/edge/log`.
