# copies-4: two `fleet retire` commands at once both passed the guard

**Found by** an independent test of the operator's tools.

**It showed** on five edges, of which two were retired in parallel. What only those two had was lost.

**Cause.** The guard read the local state, which changed only with the later view.

**Fix.** The check ends in a ledger command, which gives leave to one edge at a time, and only in the view that was counted. Leave lapses after five minutes, so a command that dies blocks nothing for longer.

**Test.** `TestEdgesGoOneAtATime` in `internal/edge/keep`. `TestTwoEdgesAreRetiredAtOnce` plays it whole, but passes without the fix too, since its logs are copied between the two removals.
