# K16: an edge forgot entries that had found no second disk

**Found by** reading the code.

**It showed** nowhere yet. HQ could have kept a stale final gap.

**Cause.** They were remembered in memory, for 300 audits.

**Fix.** They are remembered until the census has copied them. Meanwhile the edge holds back the stamp that it tells the ledger, so a restart finds them again. It costs a second judging of those spans.

**Test.** `TestAnUnacknowledgedEntryIsCopiedAndThenListedAgain`, in `internal/edge/keep`.
