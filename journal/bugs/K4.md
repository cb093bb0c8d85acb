# K4: damage to the last commit before a stop was taken for a torn write

**Found by** reading the code.

**It showed** in a test that damages the last entry of a stopped log, which then lacked it and named no loss.

**Cause.** Only a later entry showed that an earlier one had been synced.

**Fix.** A clean stop notes how far it had synced. The log also keeps a roll of its blocks, so one whose file has gone is a known loss, at its samples' own times.

**After a power cut** there is no such note, and we first held that a damaged last commit and a torn one have the same bytes. Mostly they don't. A disk writes whole sectors, and the file only grows, so a cut leaves it short, or with sectors of zeros.
Any other bad bytes are now damage, and a known loss. On a file system that shows old bytes after a cut, a torn write counts so too, and the words of `disk_failed` are true of it.

**Two worlds.** A disk that shortens a synced file, or zeroes a sector of its last commit, has the same bytes as one that never synced it. So has damage to an entry whose own values fill a sector with zeros.
The other edge has its samples. On a farm of one edge every copy is gone: a record says `farm_down` of periodic ones.
A switch was marked only until HQ had vouched for the restart, or if it had a will or an unfilled pause. HQ knows the log's last stamp only to 10 s, so it can't vouch for a last commit.
Now the log keeps its unclean stops, and on a farm of one edge the values from before one are `edge_crashed` until they are reported. The census keeps those times, in case the farm grows.
A killed process counts too, since the log can't tell it from a power cut. A log of an earlier release doesn't say how it stopped, and is taken to have been stopped for the upgrade.

**Test.** `TestDamageToTheLastCommitBeforeAStopIsNoTornWrite`, `TestDamageToTheLastCommitBeforeAPowerCutIsNoTornWrite`, `TestALastCommitIsTornOnlyIfSectorsOfItAreUnwritten` and `TestABlockThatHasGoneIsMissed`, in `internal/edge/log`.
For the two worlds, `TestOnlyAnUncleanStopIsACrash` and the simulation's `TestAGateIsUnsureAfterTheOnlyEdgeCrashesUntilItIsReported`.
