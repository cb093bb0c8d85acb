# ledger-1: an election that needed one slow disk never ended

**Found by** an independent test of the core.

**How it showed.** One of three machines took 1.5 s to sync, and the leader was stopped. Nobody led for as long as the disk was slow: headquarters answered 503, or a farm took no snapshots. On a farm of two edges, the slow disk alone did it.

**Cause.** A vote is sent once it is on disk. The quick candidate gave up after under a second, and its next term had the slow voter sync again. That one's own election clock rests while it syncs, so it never stood.

**Fix.** A candidate's clock rests while it can still win, but only with a voter that says it is slow, for up to 30 s. With a majority of quick voters nothing changes, so a hung disk delays no failover.

**Test.** `TestElectionEndsWhenItNeedsTheOneSlowDisk` and `TestAPairGoesOnAfterItsSlowLeaderGivesWay` in `internal/net/ledger`.

**Rejected on paper.** Doubling the wait after each lost election, which would also slow a split vote between two healthy machines.
