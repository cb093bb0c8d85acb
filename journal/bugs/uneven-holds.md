# uneven-holds: retiring an edge lost samples that an unsent snapshot wanted

**Found by** an independent test of the operator's tools, as a lead.

**It showed** on real processes, with the link down and two of three edges at `hold_mb = 0`. Snapshots by hand asked for a time that only the third still had. Its retirement was allowed, and two records that were complete without it ended partial, as `hold_full`.

**Cause.** The last census still counted, though the other logs had since dropped their copies. That is right for samples which nobody wants, but nothing looked again when somebody did.

**Fix.** A log that is newly asked to keep what its budget has cost starts a census, as one that finds damage does. That copies the wanted samples back, and no edge may go until it has ended.

The first fix left three ways to the same loss:

| Way | Now |
|---|---|
| Logs learn what is wanted every 2 s, and the retirement came sooner | Before leave is given, every edge catches up with the ledger and tells its log |
| The request came while its samples were being dropped | A log compares what is wanted with what it has lost at every look, and leave waits for a drop that is under way |
| The smaller log never had the samples, since it had told a census that they were too old | It remembers such spans, and treats them as dropped |

A request that is made after leave was given finds what the other edges have.

**Cost.** A census for each snapshot or rule that reaches back beyond a log. A retirement asks each edge twice.

**Test.** `TestWhatASmallerLogHasDroppedIsCopiedAgainOnceItIsWanted`, in `internal/edge/keep`; `TestAnEdgeIsRetiredStraightAfterARequestForWhatOnlyItHas`, in the simulation; and `internal/edge/log/wanted_test.go`.
