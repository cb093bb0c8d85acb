# story-4: a new ledger's first cut blames the source for a lost disk

**Found by** a sweep of the stories with interrupted goroutines, in `TestAFarmOfOneEdgeGetsANewDisk`.

**It showed** in 16 of 30 such orders, as a final `source_silent` for acknowledged samples.

**Cause.** One ledger command says that the farm had a past, and asks again for its open records. Routing and cuts are each taken up by a goroutine of their own, so a cut could be read before the loss was known.

**Fix.** The source stages are told of cuts only once they have the routing of the same state.

**Test.** The same story, which then passed in 80 of 80 orders.
