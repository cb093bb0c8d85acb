# shown-again: an edge that returns alone from a power cut shows committed alerts as new

**Found by** the checker, in a starved run of `stages --small`. It breaks promises 1 and 8.

**What happened.** A storm's alerts were committed and shown about 0.3 s before the power failed. One edge came back 6 s before the quorum. Its feed raised 65 of them again, with no snapshot id, and 41 that had been confirmed as provisional. They kept their ids, and were put right when the quorum returned.

**Cause,** by reading. An edge shows what a majority has committed before its own disk has that commit index (`syncCommit` in `net/ledger/disk.go`). After the cut its ledger lacks those alerts, and its tasks find them again as notices.
A feed [holds such alerts back](feed-after-blackout.md) only while it waits for an election, and an edge that is alone waits for none.

**Open.** No fix was tried. To hold them back for as long as the edge is alone would hide real alerts of its last seconds. To show nothing before its own disk has the commit would have each alert wait for another sync, and for a slow disk.

**Test.** `TestKnownAnEdgeThatReturnsAloneShowsNoAlertAsNew`, with disks that take 100 ms.
