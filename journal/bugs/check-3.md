# check-3: `join --replace` took an edge that had the only copy, if its farm could not be asked

**Found by** an independent test of the guard of [copies-2](copies-2.md).

**It showed** on a farm of two edges with one lost. The other, which had all the samples, was replaced with no warning.

**Cause.** A farm with no quorum keeps no link, and headquarters took its silence for consent. So did a farm that could not count its copies, for an edge that did not run, and a farm of an earlier release, which takes the question for another.

**What failed.** The first fix had the new machine look whether the old one still answered. A stopped or frozen edge has the same disk, and passed.

**Fix.** Only the farm's word lets an edge go. Headquarters asks again on each new connection for 15 s, since the dead edge may have been the leader, and then refuses. It doesn't ask where nothing can be lost: the farm has never connected, and so has had no catalogue, or the name is revoked already.

**Cost.** A farm with no quorum, which includes any farm of one or two edges with one dead, needs `--lose-data`. So does a farm that is not upgraded. A lone headquarters that is put back from an image older than a farm's first connection takes that farm for unused until it connects.

**Tests.** `TestAnEdgeIsReplacedOnlyOnItsFarmsWord` in `internal/hq`, and `TestNoEdgeIsReplacedWhileItsFarmCannotBeAsked` in `internal/cli/install`.
