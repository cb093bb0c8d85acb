# uneven-holds: retiring an edge lost samples that an unsent snapshot wanted

**Found by** an independent test of the operator's tools, as a lead.

**It showed** on real processes, with the link down and two of three edges at `hold_mb = 0`. Snapshots by hand asked for a time that only the third still had. Its retirement was allowed, and two records that were complete without it ended partial, as `hold_full`.

**Cause.** The last census still counted, though the other logs had since dropped their copies. That is right for samples which nobody wants, but nothing looked again when somebody did.

**Fix.** A log that is newly asked to keep what its budget has cost starts a census, as one that finds damage does. That copies the wanted samples back, and no edge may go until it has ended.

**Cost.** A census for each snapshot or rule that reaches back beyond a log.

**Left.** Logs learn what is wanted every 2 s. A retirement within that time of the request, or a request that comes just as its samples are being dropped, is not held back.

**Test.** `TestWhatASmallerLogHasDroppedIsCopiedAgainOnceItIsWanted`, in `internal/edge/keep`.
