# upkeep-12: samples that a retired edge had not summed never reached the trends

**Found by** an independent test of the operator's tools.

**It showed** when a farm of one edge moved to a new machine with its gateway stopped. Those ten minutes got no row.

**Cause.** Only the edge that a census copied from answered for those entries.

**Fix.** An edge answers for a copy too, unless its row was made after it arrived.

**Test.** `TestACopiedEntryIsAnsweredForUntilItHasARow` in `internal/edge/trending`.

**Cost.** After a census, the last period is summed again, on a tenth of a processor.
