# damaged-index: a damaged index made an edge delete a whole file of good samples

**Found by** reading the sample log, during trials of damaged files on real processes.

**It showed** in a unit test. One wrong byte at the start of an index lost every entry of its tail, as `disk_failed`. That is up to 16 MB, and on a farm of one edge the only copy.
Deleting the same index lost nothing.

**Cause.** A start took an unreadable index for an unreadable block, and removed the segment's files. But a tail describes itself, and it was whole.

**Fix.** The tail is read instead, if it reaches the last stamp in the index's name, and gets a new index. Health still reports the disk.

**Test.** `TestAnIndexIsMadeAgain` in `internal/edge/log`.

**A second case.** Damage to one turbine's table in an index is found only by a read or the scrub, and those entries were reported as lost, though the tail had them.
That read makes the table again from the tail, and writes it back in its place (`edge/log/remake.go`). The test is `TestDamageToAnIndexLosesNothing`.
