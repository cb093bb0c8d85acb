# seed-71400272: alerts are missed after an old disk is put back

**Found by** a sweep of the simulation.

**Cause.** A backlog was on two disks. One was replaced by an old copy, and the other's edge lost power. With so few left, the first was given work at once.
It learnt that its disk was old only at its first audit, 0.1 s later. Its reviews had by then taken the hole for the source's silence, which nothing looks at again, and they withdrew true alerts.

**Fix.** A log that has not been checked says when it was stopped. Whoever reads it holds that against the ledger's last stamp of that edge, and counts it as away if it lacks that.

**State.** Mended.

**Test.** `TestAnOldDiskIsDoubtedBeforeItsOwnEdgeKnows`.
