# witness-3: a clear at headquarters was dropped if late input had moved its alert

**Found by** an independent test of the core, on real processes.

**It showed** under `clear manually`, with the link down. The alert in its place stayed active.

**Cause.** The ledger took a clear only for an active alert, and the withdrawal had ended this one.

**Fix.** A clear that has crossed with the withdrawal counts, and so goes on to the alert in its place.

**Test.** `TestAClearThatCrossesWithAWithdrawalStillCounts`.
