# damaged-index: a damaged index made an edge delete a whole file of good samples

**Found by** reading the sample log, during trials of damaged files on real processes.

**It showed** in a unit test. One wrong byte at the start of an index lost every entry of its tail, as `disk_failed`. That is up to 16 MB, and on a farm of one edge the only copy.
Deleting the same index lost nothing.

**Cause.** A start took an unreadable index for an unreadable block, and removed the segment's files. But a tail describes itself, and it was whole.

**Fix.** The tail is read instead, if it reaches the last stamp in the index's name, and gets a new index. Health still reports the disk.

**Test.** `TestAnIndexIsMadeAgain` in `internal/edge/log`.

**Left.** Damage to one turbine's table in an index is found only by a read or the scrub. Those entries are then reported as lost, and copied from the other edge, though the tail has them.
Deleting that index while the edge is stopped has it made again. The log could do that itself.
A farm of one edge has no other copy. `TestKnownDamageToAnIndexLosesNothing` is an expected failure.
